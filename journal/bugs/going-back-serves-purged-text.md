# A feed brought purged text back after the version store went back

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** After the release, `status` advised putting the document again, and an ordinary put was served.

**Cause.** The purge was lost with the store's writes. Erased content was taken for a fault of the index.

**Fix.** `release` retracts and lists each served version whose content no node has, unless the lost writes left whole later
content of it. That covers puts made during the hold. See [the decision](../traces-of-lost-writes.md).

**Test.** `TestWhatTheLostWritesErasedOrHeldStaysSo`, `TestALostPurgeIsFoundOnceTheIndexIsBack`.

**Cost.** A file that was only deleted or renamed in the lost time is retracted too, and needs `--reinstate-unknown`. Without
a majority of each shard nothing is erased until a second `release`. A lost purge that had not been erased yet, or was
followed by a replacement, leaves no trace: the operator is told to repeat purges.
