# correction-after-struck-figure-vanishes

**Found by** a model.

**How it showed.** A cell with a struck figure and its correction vanished in silence, if the strike was in the cell's style.

**Cause.** The style counted for runs that have a font of their own.

**Fix.** Each run has its own font, or else the cell's. A cell that is struck in part becomes a gap, with a warning.

**Test.** `TestACellIsReadAsItIsShown`.
