# A closed old edition is served once it is moved into place

- **Found by** a check of old editions, which a model ran.
- **It showed** when `restored/handbook.md` was moved over the handbook. The paragraph that had gone to a closed folder was served.
- **Cause.** The targets of renames aren't checked for text that returns.
- **Fix.** A file that is moved over another falls under [the rule for old editions](../old-editions.md), if the text was cut and pasted, or the file had it only as an old edition.
- **Test.** `TestOldEditionsAreClosedAndNoOthers`.
