# A release retracted a document that had been reinstated

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** A retraction, a correction and a reinstatement were repeated in order, and the release retracted the correction.

**Cause.** No later write settled a note.

**Fix.** A restriction that is applied settles the notes of its kind and document.

**Test.** `TestANoteUndoesNoLaterWrite`.
