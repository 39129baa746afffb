# purge-misses-file-that-was-split

**Found by** the check of holds and audit, which a model ran.

**How it showed.** Part of a file became another, which was purged. A kept version of the first still had the text, and its hold didn't stop the purge.

**Cause.** A transfer wrote no record that a purge could find.

**Fix.** A transfer makes a link, whose last version advances while the giver keeps the text. Once it has lost it, a purge of the taker covers the giver's versions up to there. See [links between versions](../links-between-versions.md).

**Test.** `TestAPurgeCoversTheGiverOfAPartOnceThatHasLeftIt`, and the twin test.

**Cost.** The giver's kept versions go whole, with the text that stayed. Transfers of 0.1.2 recorded no version, and get no link.
