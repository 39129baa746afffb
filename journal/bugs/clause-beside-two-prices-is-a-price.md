# A clause's number beside two prices was a price

- **Found by** a check of [the fix for rows of prices](price-in-row-of-prices-is-missed.md), which a model ran.
- **It showed** when `4.1` found "500 € 600 € 4.10 Flood".
- **Cause.** The sign beyond 600 counted as its own, though it is 500's.
- **Fix.** The row is followed to its end, in both directions, and the end that has a sign decides.
- **Test.** `TestASumsTenthsAndAListsItemsAreFound`.
- **Cost.** Beside a row of over 16 sums, a number counts as one.
