# A retraction that was repeated on erased content stopped imports

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** The version store lost a chunk's retraction and the next edit. Once the retraction was repeated, every import of the folder failed.
- **Cause.** A load compares new text with what is served if retracted text has no marks. It took content that is gone for content that can't be read yet.
- **Fix.** Erased content serves nothing, so that one file is held back. `release` lists it, with the way to reinstate it.
- **Test.** `TestARetractionRepeatedOnErasedContentHoldsBackOnlyItsFile`.
- **Cost.** The file's unchanged chunks are held back too, until it is reinstated.
