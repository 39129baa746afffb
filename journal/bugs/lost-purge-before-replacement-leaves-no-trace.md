# A lost purge left no trace if the document was then replaced

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** After the version store went back past a purge and a correction, a plain put served the purged text.
- **Cause.** The index is the same after a purge and a put as after a put. So it is after a retraction, and it has nothing of a document that was put and purged in the lost time.
- **Fix.** Every retraction and purge leaves [a trace](../traces-of-lost-writes.md) in the permission store's history. `release` repeats those that were lost and that the operator hasn't repeated, also under a file's earlier ids, and needs no index node for that.
- **Test.** `TestRetractedTextStaysOutThoughTheLostWritesReplacedIt` has all 36 stories of how the text came, how it went and what was put during the hold. `TestALostRetractionIsRepeatedWhileTheIndexIsDown` has the retries.
- **Cost.** A retraction waits for one more write, up to 100 ms. The trace is lost if both stores go back past it, or if its gateway loses its disk while the permission store is down.
