# total-without-stored-value-vanishes

**Found by** a model.

**How it showed.** A formula without a stored result left no gap and no warning.

**Cause.** It passed for an empty cell.

**Fix.** It becomes a gap, with a warning. Nothing is computed.

**Test.** `TestACellIsReadAsItIsShown`.
