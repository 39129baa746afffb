# A sorted search lacked a document whose chunk had just been retracted

**Found** by an independent check of the fixes to searches, run by a model. With no fault, 4 of 930 answers were wrong, and none was `partial`.

**Cause.** The sorter remembered a document's term numbers by its content's id, but those belong to one part's dictionary. A retraction of a first chunk indexes the document again in another part, which then sorted it by the dead slot's numbers.

**Fix.** They are remembered by slot, and only for the current part.

**Test.** `TestADocumentThatIsIndexedAgainSortsByItsOwnValues`, seen to fail, and the finder's script.
