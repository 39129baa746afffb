# retracted-cell-returns-in-spaced-row

**Found by** an independent check of retractions, which a model ran.

**How it showed.** The remark of "17, open, suspected of staging the fire" returned when the state changed.

**Cause.** A spaced comma parted cells only before a capital or a figure.

**Fix.** Every comma parts them in a row with a key and a stock answer, such as "open".

**Test.** `TestASpacedRowMayHaveSmallLetters`.

**Cost.** Other rows in small letters still pass for prose.
