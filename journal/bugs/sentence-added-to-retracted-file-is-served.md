# A sentence that was added to a retracted file was served

Found by a model, from reading the code.

**How it showed.** The sentence later moved to another file, which served it.

**Cause.** A load marked no text of a document that stays retracted.

**Fix.** It marks each edit of a file whose retraction is permanent.

**Test.** `TestWhatARetractedFileGainsIsHeldBackWhereItMoves`.

The first try marked every file that is born or stays retracted. The twin of releases showed that those marks outlast a release.

An edit that comes with a rename, or while only a question keeps the file retracted, [was mended later](sentence-added-with-rename-is-served.md).
