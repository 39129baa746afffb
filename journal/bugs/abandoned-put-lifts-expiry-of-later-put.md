# An abandoned put lifted a later put's expiry

- **Found by:** An independent check of the fixes to feeds and fingerprints, which a model ran.
- **It showed:** A bare put's caller gave up behind a proxy, another put expired the document, and the first served it again.
- **Cause.** The gateway looked only at `ExpiryWritten`, which a put doesn't set or keep.
- **Fix.** It takes the later of that and `Written`, as the store does.
- **Test.** `TestAQuickBarePutLiftsNothingThatWasClosedSinceItArrived`.
- **Cost.** A bare write that postpones an expiry, and is overtaken by any put of the document, gets `unavailable` and must be sent again.
