# After an upgrade from 0.1.1, `audit verify` said that a gateway had crashed

- **Found by** an independent check of upgrades, which a model ran.
- **It showed** as exit 3, "uncertain", if 0.1.1's gateway had been stopped cleanly after the version store.
- **Cause.** It couldn't write its last anchor, and that release leaves no note. We wrongly took its disk to be what a crash leaves.
- **Fix.** A segment has zeros after its entries until its writer closes it. An open chain of an earlier release counts as closed if the gateway's own last
  segment is sound, has none, and reaches as far as the anchor and every copy. Anchors now have `notes_close`, so this release's chains need their note.
- **Test.** `TestAnEarlierReleasesChainIsFinishedOnlyOnceItsWriterHasClosedIt`.
- **Cost.** A live segment lacks zeros too at the instant that it grows, or if its entries fill it exactly, and so does one that was copied back by hand from another node.
  An earlier release's last crash then passes for a clean stop. That hides a response only if the disk has also gone back, by less than its copy and its anchor lagged.
