# `archive verify` missed a trail's file that was gone

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as "is sound".
- **Cause.** Nothing in the archive said which files it must have.
- **Fix.** `trail-list/` names each finished file, until that is aged out. Comparing neighbours would miss the first and last files, and whole chains.
- **Test.** `TestTheTrailMovesToTheArchiveAndOutlivesItsSite`.
- **Left.** The last pieces of an unfinished file look as if they had never been sent.
