# rename-undoes-hand-move

- **Found by** the check of imports, which a model ran.
- **How it showed.** A file that a person had moved against its feed was renamed, and went back to the feed's open folder.
- **Cause.** A parent was carried only to an id that nobody had placed.
- **Fix.** The old id's placement overrides a row at the new id that names a folder which rows had the file in before.
- **Test.** `TestARenamedFileLiesWhereItWouldHaveOrNowhere`.
- **Cost.** None.
