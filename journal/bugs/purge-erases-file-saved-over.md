# purge-erases-file-saved-over

Found by a test of the links between versions, which a model wrote and ran.

**How it showed.** An unrelated letter with the same footer was saved over a renamed file. A purge of the old name erased it.

**Cause.** One shared sentence made two versions the same file.

**Fix.** They are so only if they are alike, or share most of the shorter one's sentences. Otherwise the purge is refused.

A longer footer passed that too, so now [no edit is certain](../asking-before-erasing.md), and `--also` replaces the retraction.

**Test.** `TestAnActOnAnyIDReachesThePlacesOfItsFileAndNoOthers`, which now saves files over others.

**Cost.** After a heavy rewrite, a purge of an old name needs a retraction first.
