# Two renumberings in one import served retracted text

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** One import moved a to b and b to c. c served what had been retracted or had expired at a.
- **Cause.** A gateway planned each document from its givers' records before the request, and the import sent its batches in any order.
- **Fix.** A gateway plans a request's givers first, and the store links the versions that they are about to get. An import sends documents
  that name each other together, or in order. `internal/succession` tells such a chain from a shift of ids. See [a feed's move](../a-feeds-move.md).
- **Test.** `TestAFeedEndsNoMoreOpenHoweverItsLinesAreGrouped`, and `TestAShiftOfIDsClosesOnlyTheTextThatWasClosed` for the other side.
- **Cost.** Such an import reads its input again, and sends those documents one request at a time. If the old id is replaced, the gateway
  reads the stored texts, so their shards must be up.
