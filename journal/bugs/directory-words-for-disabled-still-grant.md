# directory-words-for-disabled-still-grant

- **Found by** an independent check of clients and imports, run by a model.
- **How it showed.** Rows with `accountEnabled` `False`, `DEPROVISIONED` or `suspended` `TRUE` granted, if that column was ignored.
- **Cause.** A list of words lacked them.
- **Fix.** Any filled cell beside a grant now needs the operator's `=no-end` ([why](ignored-note-makes-ended-grant-permanent.md)). These words are refused even
  with that.
- **Test.** `TestARowThatADirectoryHasDisabledIsNotInForce`.
