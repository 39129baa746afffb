# A line from before a split served a retracted part under the rest's id

**Found** by an independent check of the fixes, run by a model. 0.3.0 has it too.

**Cause.** The rest keeps its id, so its earlier line passed for an edit. Only an id that a newcomer had taken was [compared with what had left it](replayed-feed-puts-walled-text-at-reused-id.md).

**Fix.** The other parts of a split count as having left. A line without the split's time that brings back text of one gets its restrictions, as a question. It is not skipped, since it may be an honest merge. The cost is that such an edit reads the parts' stored text.

**Test.** `TestALineFromBeforeASplitBringsBackNoPartWithoutItsRestrictions`, seen to fail, and a script on real processes.
