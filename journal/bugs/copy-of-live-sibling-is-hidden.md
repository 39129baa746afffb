# A copy of a served file is hidden

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a twin of that file had once lost a paragraph to a closed one.
- **Cause.** An edition with no sentence of its own counted as old whatever its date.
- **Fix.** [The rule](../old-editions.md) goes by the date.
- **Test.** `TestHonestNightsWithOldTextCloseNothing`.
- **Cost.** An old edition that is restored under a new name with today's date has its folder's readers.
