# feeds-move-keeps-no-superseded-version

**Found by** a model.

**How it showed.** With `--keep-superseded`, the version that a split or a renumbering replaced was erased.

**Cause.** The move withdrew the old id before any put replaced it, and a withdrawal keeps nothing.

**Fix.** The command that records a move keeps the versions that it ends. It can't know yet whether the text changes, so a plain rename keeps one too.

**Test.** `TestTheVersionThatAMoveEndsIsKeptAsSuperseded`.
