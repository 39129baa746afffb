# A condition took withheld values for absent

Found by an independent check of loads, run by a model.

**How it showed.** `status!=open` retracted open claims.

**Cause.** The listing filtered on copies that lacked their metadata for now.

**Fix.** It is `unavailable` while a copy is `incomplete`.

**Test.** `TestACopyThatLacksItsLabelForNowCannotBePut` covers the flag. Only the check's script covers the listing.
