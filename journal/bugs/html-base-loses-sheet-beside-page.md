# A `<base>` hid the sheet beside its page

- **Found by** an independent check of the fixes to the readers and the operator's tools, which a model ran.
- **It showed** as hidden text served, with a warning, from a saved page whose base is its own path on its site.
- **Cause.** The fix for `<base>` looked nowhere else.
- **Fix.** If nothing is there, the link is tried as written.
- **Test.** `TestStyleSheetsAreFoundFromAPagesBase`.
- **Cost.** None.
