# A price beside a bracketed number was missed

- **Found by** a check of the fixes to amounts, which a model ran.
- **It showed** as no result for `4.1` in "(1) € 4.10".
- **Cause.** Any number in brackets counted as a loss, which then shared the sign.
- **Fix.** One of one, two or four bare digits doesn't.
- **Test.** `TestASumsTenthsAndAListsItemsAreFound`.
- **Cost.** `4.1` also finds "Clause 4.10 $ (50)".
