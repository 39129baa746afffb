# An old edition beside an annotated copy passes for a form

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a file was redacted, its full text was kept with a note, and an edition with an unseen line was unpacked.
- **Cause.** Both had lines of their own, as two forms of one template have.
- **Fix.** A copy that is made in the import that sees the cut is never a form (`areForms`). Picket can't tell it from a form that comes as its template is reworded, so it closes.
- **Test.** `TestAnOldEditionBesideAnAnnotatedFullCopyIsNoForm`.
- **Cost.** After such a form, an earlier one that is imported late is closed.
- **Left.** If an import saw the annotated copy before the cut, the two still pass for forms.
