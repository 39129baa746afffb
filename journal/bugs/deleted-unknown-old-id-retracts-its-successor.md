# deleted-unknown-old-id-retracts-its-successor

**Found by** a model that tested the gate for feeds.

**How it showed.** A batch deleted an id that Picket had never seen, and moved it to a new one. The new one stayed retracted. The gate had brought this.

**Cause.** The deletion was remembered on a placeholder, which the move inherited.

**Fix.** A deletion of an id that its import moves is part of that move, known or not.

**Test.** `TestTheDeletionOfAnUnknownOldIDIsPartOfItsMove`.
