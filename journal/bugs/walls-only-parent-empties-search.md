# Chunks behind a walls-only parent emptied a search

- **Found by** the journal's own list, which a model wrote.
- **It showed** as an empty `partial` answer on a healthy cluster, when 20,000 walled chunks ranked above the visible ones.
- **Cause.** Shards took a walls-only parent for none, and left its walls and levels to the recheck, which gives up after eight rounds.
- **Fix.** Shards apply them, to documents and to folders, through any number of such links. Neither grants nor `within` pass through.
- **Test.** `TestAgreesWithNaiveTwin`, in whose last eight histories half of the parents are walls-only, and `TestWallsOnlyParentsOutlastSweepsAndPassDownNoGrant`.
- **Cost.** A search tests each folder that is a walls-only parent of folders. A change to such a link groups all of them again. Neither was timed.
