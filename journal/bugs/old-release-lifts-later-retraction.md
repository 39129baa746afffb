# An old release lifted a later retraction

Found by an independent check of loads, run by a model.

**How it showed.** A sentence went back to its first file, was retracted there, and was served when it moved again.

**Cause.** A release stood for ever.

**Fix.** It lapses when the giver has a new version or retraction, or the taker has lost the text. The last is also what seed 2957 of the twin asked for.

**Test.** `TestAReleaseLapsesOnceItsGiverHasChanged`, and that seed.

To let it lapse at any new version of the taker made unchanged imports ask again, in three seeds. Seed 2507 was the twin's fault: it didn't know that to keep a folder's question confirms the walls and level that it lists.
