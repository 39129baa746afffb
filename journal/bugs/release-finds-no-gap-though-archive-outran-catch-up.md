# A release found no gap, though the old cluster had run on

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a revoked document, with no `--accept-gap`.
- **Cause.** A store stayed "read to its end" when the archive went further.
- **Fix.** That answer names its revision, and lapses for both stores when an archive or a later disk goes past it. The release asks again after its fence.
- **Test.** `TestACatchUpClosesNoGapOnceTheOldClusterHasRunOn`.
