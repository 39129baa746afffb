# much-retracted-document-serves-retracted-value

**Found by** an independent check, which a model ran.

**How it showed.** After 33 retractions, a put could bring a short retracted chunk as metadata.

**Cause.** Past 32 pages the marks were read only if a value was a phrase.

**Fix.** They are read for any put with metadata.

**Test.** `TestAShortValueIsWithheldAfterManyRetractions`.

**Cost.** Such a put gets slower with each retraction of its document.
