# A shorter staging epoch waited out the old one

An independent check of the operator's tools, run by a model, found it. Retracted text stayed on disk for the rest of a long epoch that had been set back.

**Cause.** Two loops slept for the epoch that they had read before.

**Fix.** They read the setting again every second.

**Test.** `TestASleepEndsSoonerWhenItsSettingIsShortened`.
