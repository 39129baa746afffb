# A test raced the comparison of titles

**Found by** CI, once, in a test of release 0.4.0.

**How it showed.** `TestClustersThatDifferOnlyInWhatIsHiddenGiveTheSameAnswer` got a partial answer to a search with `title:`, while its shards were stale.

**Cause.** A search that names the title or a key is partial while the gateway has yet to compare those with retracted text, as in 0.4.0. The test's first 300 searches have no operators, which usually gives that time.
But on a slow machine it starts two new clusters every 15 s, and then went on with operators at once. With 40 copies of that step running, 5 of 93 first searches were partial, all for that reason, and no later one.
Verdicts are paced now, which may have widened the window. I first suspected the new scoring of prefixes, since the query had one.

**Fix.** Before a search with operators, the test waits until new clusters have compared. Searches without operators still run during the comparison, and every answer must still be whole and equal.

**Test.** The same one. The 40 copies then had no partial answer.
