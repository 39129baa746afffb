# `release` took one repeat for all the retractions of a document

- **Found by.** An independent check of the traces that `release` repeats, which a model ran.
- **Showed as.** A retraction and its correction were repeated, but not the correction's purge. The purged text was served.
- **Cause.** Any whole retraction during the hold excused every trace of that id.
- **Fix.** A repeat must have the same version or text. Any other retraction spares later puts for one lost retraction at most.
- **Test.** `TestEachLostRetractionNeedsARepeatOfItsOwn`.
- **Cost.** A correction that was put after only some of the repeats is retracted, and listed.
