# A repeated load erased retracted text before it had fingerprints

- **Found by** an independent check of the core, which a model ran.
- **It showed** when a chunk was retracted, and its load repeated, while the shard paused. The retraction became a forgotten one: innocent new text was held back, and a correction served the sentence as metadata.
- **Cause.** The repeat sent the content again with every retracted chunk blank, and that replaced each voter's copy. My fix for [the lost vectors](repeated-load-erases-vectors.md) had mended one thing that such a copy lacked, and left the replacing.
- **Fix.** A repeat's copy has the oldest epoch, so it replaces no sound one. Where it fills a gap, it keeps the text that is still to be marked, as any new copy does.
- **Test.** `TestARepeatedLoadKeepsTheTextThatIsStillToBeMarked`.
- **Cost.** None.
