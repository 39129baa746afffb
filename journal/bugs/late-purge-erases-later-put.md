# A late purge erased a later put

**Found by.** A lead from an independent check, run by a model.

**How it showed.** A purge with an old basis erased the redacted version that had been put since.

**Cause.** Only writes that could open access were compared with their basis.

**Fix.** From protocol 7, a purge is refused as stale unless its basis covers the version that is served. A client that still waits sends it again. Retractions are never refused so, since they are urgent.

**Test.** `TestALatePurgeErasesNoLaterPut`.
