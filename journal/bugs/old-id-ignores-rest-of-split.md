# An earlier id ignored the rest of a split

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** A wall on the rest's folder left its text readable under an earlier id, if its line didn't name its own id, or 0.3.0 had loaded it.

**Cause.** The rest counted only as an old id, and so as nobody's present one.

**Fix.** While it may be a document of its own, it counts as both.

**Test.** `TestAnOldIDIsReadOnlyByThoseWhoMayReadItsDocumentWhereItIsNow`.

A line that comes before the move [was mended later](old-id-ignores-rest-whose-line-came-first.md).
