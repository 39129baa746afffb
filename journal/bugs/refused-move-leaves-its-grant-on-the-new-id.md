# refused-move-leaves-its-grant-on-the-new-id

**Found by** a model.

**How it showed.** A rename was refused and never repeated. An unrelated document that later took the new id was served to the viewers of the first one's folder.

**Cause.** The copy, which carries the parent, came before the put, and nothing took it back.

**Fix.** Before a move is recorded only ids in service get a copy, and that never grants. [A move takes effect at one point](../a-move-takes-effect-at-one-point.md).

**Test.** `TestAMoveThatNeverTookEffectLeavesNoGrant`.
