# importing-feed-cannot-place-guessed-file

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** A feed that uses `import` could never place a file that was renamed and edited.
- **Cause.** The pin let the feed in by an agreement, which `keep_pins` ignores.
- **Fix.** The pin that withholds an id is opened for the old id's feed when that names it.
- **Test.** `TestARenamedFileLiesWhereItWouldHaveOrNowhere`.
- **Cost.** None.
