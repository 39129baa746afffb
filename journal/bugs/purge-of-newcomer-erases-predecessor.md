# purge-of-newcomer-erases-predecessor

Found by a test of the links between versions, which a model wrote and ran.

**How it showed.** A purge of a file dropped the kept versions of the one that had moved away from its name.

**Cause.** The purged id was always covered from its first version.

**Fix.** The stays of files that have moved away are left out, and listed in the purge's record so that its receipt doesn't count them.

**Test.** `TestAnActOnAFileReachesItsTextAndNoOther`, and the twin.

**Cost.** None.
