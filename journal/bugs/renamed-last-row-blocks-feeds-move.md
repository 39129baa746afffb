# renamed-last-row-blocks-feeds-move

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** A file whose row was last in its export was renamed, and its feed's move was held back each night.
- **Cause.** The export was in doubt, and a load in doubt got no carried parent back.
- **Fix.** As for renumbered-document-stays-in-open-folder.
- **Test.** `TestARenamedFileLiesWhereItWouldHaveOrNowhere`.
- **Cost.** The export is still in doubt, and ends no pin, for 30 days or until `--complete`.
