# failed-put-keeps-text-past-retraction

**Found by** a test of the fix for keep-superseded-put-never-fits, which a model ran. No release had it.

**How it showed.** With `--keep-superseded`, a refused put of over 64 MiB left copies of live versions, and `ReadKept` gave their text after a retraction, with no hold.

**Cause.** A copy that was saved ahead of a put looked like that of a superseded version.

**Fix.** Such a copy is provisional until its version is superseded or a hold on it ends. A retraction or withdrawal drops it unless the document is held, and a put saves none of a version that has changed since it was read.

**Test.** `TestARetractionDropsOnlyACopyThatWasMadeAheadInVain`.

**Cost.** One more key for each such copy. A large put that races with a retraction is sent back.
