# A query with a glued sum misses another case

- **Found by** an independent check of sums in queries, which a model ran.
- **It showed** when `EUR1,250` found only one of three texts that differed in the code's case. `eur1,250` found all three.
- **Cause.** `readAgain` (internal/text/keyword/reading.go:42) now parts the query's sum from its code. `startsWithSum` (glued.go) knows only
  capitals, so the other texts aren't parted, and nothing matches.
- **Fix.** A chunk's second reading parts a sum in groups from its code in any case. Queries are read as before.
- **Test.** `TestASumInGroupsIsFoundWhateverTheCaseOfItsCode`.
- **Left.** The query `eur1,250` stays whole, so it misses "EUR 1,250".
