# An expiry that came with new metadata missed the new id

Found by a model that tested the forwarding of expiries as a user would, with a script of this name.

Digests cover the title and metadata, so the same chunks counted as another document's, and the new id was served on.

The gateway now compares the chunks, and the store forwards that load's date without moving the link.
Test: `TestADateOnAnOldIDFollowsOnlyTheChunksThatMoved`. A dated, changed document with as many chunks as before costs a read of its links and, if it has any, of its stored text.
At first the text was always read, so a paused shard failed ordinary corrections (`TestADatedCorrectionThatNeverMovedNeedsNoShard`).

Still open: the link stays behind, so the dates of later loads of the old id miss the new one, and nothing says so.
