# A put that was abandoned early lifted an expiry

- **Found by** a check of the fix for abandoned puts, which a model ran.
- **It showed** when a bare put's caller gave up within 250 ms behind a proxy, and a person expired the document.
- **Cause.** A quick write was always given a newer basis.
- **Fix.** None is given that would let it lift an expiry or a retraction made since it arrived. Open for a later put, and for permissions: see [the options](../confirming-a-document.md).
- **Test.** `TestAQuickBarePutLiftsNothingThatWasClosedSinceItArrived`.
- **Cost.** One read for each renewal of such a write. A caller that did wait gets `unavailable`, and sends it again.
