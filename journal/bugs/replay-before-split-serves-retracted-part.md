# A line from before a split served a retracted part under the rest's id

**Found** by an independent check of the fixes, run by a model. 0.3.0 has it too.

**Cause.** The rest keeps its id, so its earlier line passed for an edit. Only an id that a newcomer had taken was [compared with what had left it](replayed-feed-puts-walled-text-at-reused-id.md).

**Fix.** The other parts of a split count as having left. A line without the split's time that brings back text of one gets its restrictions, as a question. It is not skipped, since it may be an honest merge. The cost is that such an edit reads the parts' stored text.

**Test.** `TestALineFromBeforeASplitBringsBackNoPartWithoutItsRestrictions`, seen to fail, and a script on real processes.

My first form acted on any sentence. An independent check of it, run by a model, hid the rest of a split for a shared footer, and locked a confined key out that way. So I asked for most of the part.
A further check broke that: once the part had grown or been reworded, the replay had under half of it, and served it without its wall or retraction.
The version from before the split is erased, so nothing tells a footer from what is left of such a part. The whole's digest would tell only the very last version.
I undid the narrowing, since a leak is worse than a listed question. The test now has parts that change, and lost its check of the footer, which
[is open again](shared-footer-hides-rest-of-split.md).
That check also saw a purged part's text served again. It had ignored its purge's exit, and mine was refused until it named the rest. With `--spare` or `--also`, the replay served nothing.
