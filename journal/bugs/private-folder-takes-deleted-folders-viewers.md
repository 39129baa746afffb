# Private folder takes deleted folders viewers

Found by an independent check of who reads what after a move, run by a model. A private folder was renamed to a deleted one's name, and got its viewers.

**Cause.** A name without files counted as new, so no file seemed to leave the private folder.

**Fix.** The register remembers which folder had each name last. A rename to another's name is not exact, as when both happen in one night.

**Test.** `TestAPrivateFolderGetsNoViewerOfOneThatHadItsName`.
