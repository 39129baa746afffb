# stalled-put-restages-purged-text

**Found by** an independent check, which a model ran.

**How it showed.** With `--keep-superseded`, a put that had stalled staged a copy of text that was purged meanwhile. The receipt called that node erased while its disk had the text.

**Cause.** The copy had a random id, which no purge could ask about.

**Fix.** Every copy of a stored version has the id `keys.CopyID`, which the purge's record names.

**Test.** `TestASupersededVersionsCopyHasTheIDThatAPurgeAsksAbout`.

**Cost.** None.
