# restore-to-time-leaves-deleted-row-served-for-good

**Found by** a model.

**How it showed.** `restore --to` brought back a row that a later sync had withdrawn. No sync ever withdrew it again.

**Cause.** The restore took the later pages of the source's roster in place of its own, and they lacked the id.

**Fix.** Pages are joined by union (`roster.Union`). An id too many costs one sync one row.

**Test.** `TestARowThatARestoreToAnEarlierTimeBringsBackIsWithdrawnAgain`.
