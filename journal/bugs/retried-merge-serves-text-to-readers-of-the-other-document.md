# retried-merge-serves-text-to-readers-of-the-other-document

**Found by** a model.

**How it showed.** A merge failed once. A contractor was then given the host, and the repeated merge served him the other document's text.

**Cause.** The failed put had marked the move as heard, so the repeat compared no readers.

**Fix.** The copy that follows the move's record forgets that mark. [A move takes effect at one point](../a-move-takes-effect-at-one-point.md).

**Test.** `TestAGrantFromBeforeAMergeTookEffectIsCompared`.
