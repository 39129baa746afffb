# The release of a new id opened the old one

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** After `review --release doc:NEW`, a user who was walled off from the new id read its text under the old one.

**Cause.** The release deletes the link, and so ended the present id.

**Fix.** A move of identical text goes on closing the old id, for as long as that has the text.

**Test.** `TestTheReleaseOfANewIDOpensNoOldOneThatServesWhatMoved`.

If the move came with an edit, the person's word that the old id was another document's is believed.
