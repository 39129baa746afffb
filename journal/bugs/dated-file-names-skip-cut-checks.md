# dated-file-names-skip-cut-checks

- **Found by** the check of imports, which a model ran.
- **How it showed.** With a date in the file's name, a cut export was applied.
- **Cause.** Ends were looked up by file name.
- **Fix.** Every end is checked, unless there are fewer files and none has its name, digits aside. The check of the last name needs no earlier file.
- **Test.** `TestFilesWithDatesInTheirNamesAreCheckedForCuts`.
- **Cost.** Replacing one file by a wholly different one needs `--complete` once.
