# After `restore --to` before a swap, a feed's earlier night served a document that had since been closed

**Found** by an independent check of [the fix for a partial repeat of lost moves](repeat-of-first-lost-move-opens-old-id.md), run by a model. That fix had brought it back.

**Cause.** A lost move took all that is put at its old id afterwards. In a swap that included the other document's arrival, so the search for its present id led away again.

**Fix.** It takes no later version if another lost move arrives at that id after it.

**Test.** `TestAnOldIDIsJudgedByTheIDThatItsDocumentTookInALostSwap`, seen to fail, and the finder's script. Of the finder's 140 shapes, 27 leaked before and none after.
