# A price in a row of prices was missed

- **Found by** an independent check of the core, which a model ran.
- **It showed** as no result for `$12.5` in "$ 10.25 $ 12.50".
- **Cause.** A sign between two numbers that touched neither counted for neither.
- **Fix.** A number that has a sign on its far side leaves that one to its neighbour. My first try forgot a sign that touches the other number,
  and the seeded test of phrases caught it.
- **Test.** `TestASumsTenthsAndAListsItemsAreFound`.
- **Cost.** None.
