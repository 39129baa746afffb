# slow-move-sheds-wall-put-on-its-folder

**Found by** a model.

**How it showed.** A put with a move waited for a paused shard. A wall, level or revocation on the old folder was acknowledged meanwhile, while the old id served the text, and the new id lacked it.

**Cause.** The restrictions were copied before the text was staged, and the old id ended only afterwards.

**Fix.** The old id ends first. The new one takes no text until a later copy has been made. [A move takes effect at one point](../a-move-takes-effect-at-one-point.md).

**Test.** `TestARestrictionFromBeforeAMoveTookEffectFollowsIt`, and `TestAPutsMoveTakesEffectBeforeItsTextIsStaged`.
