# A purged document's old id was called unpurged

- **Found by** a tester of the operator's tools.
- **It showed** as "has not been purged" from `purge OLD --receipt`, after a purge of the new id had covered it.
- **Cause.** Only the id that a purge names gets a record. The others have only the last version covered.
- **Fix.** The refusal says that the id was purged along with another document, whose receipt covers it.
- **Test.** `TestAnOldIdIsNotCalledUnpurged`.
- **Left.** It is still `not_found`, and doesn't name that document, which would take a scan of every purge.
