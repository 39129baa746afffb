# Prices after a label with a digit were missed

- **Found by** an independent check of the fix for [rows of prices](price-in-row-of-prices-is-missed.md), which a model ran.
- **It showed** as no result for `12.5` in "Q1 $ 10.25 $ 12.50 $ 13.75".
- **Cause.** The spare sign at one end of a row said which way its signs go. With the label's digit taken for a number, no sign was spare.
- **Fix.** Digits that end a word are no number. A number inside a row is a sum either way. If both ends are numbers, the sum is the end that has cents as its neighbour does.
- **Test.** `TestEveryPriceOfARowIsFoundWhateverItsLabel`.
- **Cost.** `4.1` also finds the clause in "500 € 600.25 € 4.10 Flood".
