# A throttle was taken for a text that is too long

- **Found by** an independent check of the clients, which a model ran.
- **It showed** as a short chunk stored with the mean of its halves, after one 429 that said "Too many tokens".
- **Cause.** Loose words about size were matched before the status.
- **Fix.** With a status that usually passes, only exact phrases count. `status` also shows a refusal for size that halving didn't end.
- **Test.** `TestWordsAboutSizeCountOnlyWhereTheyAreSure`.
- **Cost.** None.
