# Search missed a sum after its code, and a date before its time

- **Found by** an independent check of file readers and search, which a model ran.
- **It showed** as no match for `1250` in "GBP1,250", or for a date in its ISO timestamp.
- **Cause.** "GBP1" and "14T09" were each one word.
- **Fix.** A chunk's second reading takes them apart. It knows 25 currencies' codes, in capitals, since any three letters would also cut up claims' numbers.
- **Test.** `TestASumIsFoundAfterItsCodeAndADateBeforeItsTime`.
- **Cost.** Such a chunk has a few more terms, and its wording twice. The postings' format is 5. [Queries have their own rule](query-with-glued-currency-misses-sum.md).
