# A document renumbered onto a used id kept its open folder

- **Found by** a check of the fixes to merges, which a model ran.
- **It showed** when a feed moved a leaflet from 1 to 3, and then advice from 2 to 1.
- **Cause.** The same feed's row for the leaflet was taken for a placement of the advice.
- **Fix.** An id in service loses the readers that the old id lacks, when a move is first named. See [the options](../a-feeds-move.md).
- **Test.** `TestAFeedsMoveToAnIDInServiceOpensNothing`.
- **Cost.** The document is withheld until it has a new row, or a person lifts that. One more key for each move.
