# retried-move-sheds-revocation-made-in-between

**Found by** a model.

**How it showed.** A feed's move failed while the index was down. A person then revoked a group from the old folder, the feed repeated its put, and the group read the text under the new id.

**Cause.** The failed put had made its copies, so the permission store took the move for done, and froze nothing at the repeat.

**Fix.** The move is recorded first, and its copy is made afresh after that. [A move takes effect at one point](../a-move-takes-effect-at-one-point.md).

**Test.** `TestARestrictionFromBeforeAMoveTookEffectFollowsIt`.
