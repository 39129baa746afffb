# The backup of a draft is hidden when part of the draft is published

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when the copy and the move of a paragraph came in one import.
- **Cause.** The copy counted as old whatever its date.
- **Fix.** A fresh copy in the giver's own folder is no old edition (`predatesCut`).
- **Test.** `TestHonestNightsWithOldTextCloseNothing`.
- **Cost.** A move to a closed folder looks the same, so a fresh backup in the open one is served. One that keeps an old date is closed either way.
