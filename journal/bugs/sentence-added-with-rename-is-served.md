# A sentence that a retracted file gained as it was renamed was served

Found by a model, while mending [an edit of a retracted file](sentence-added-to-retracted-file-is-served.md).

**How it showed.** A retracted file was renamed and gained a sentence in one import. That later moved to another file, which served it.

**Cause.** A load marked only the edits of an id that was retracted before.

**Fix.** It also marks the text of a file that is retracted from its first version. If a question brought the retraction, the marks end with its release, wherever they have passed.

**Test.** `TestWhatARetractedFileGainsAsItIsRenamedIsHeldBackUntilARelease`.

**Still open.** Nothing is marked if the file has retracted text from elsewhere too, since the marks would then outlast a release. Nor is a later edit, while only a question keeps the file retracted.
