# Retracting a held file that 0.1.2 had deleted freed its text

- **Found by:** An independent check of the fixes to upgrades, which a model ran.
- **It showed:** Its paragraphs were pasted into open files, and a walled user read most of them.
- **Cause.** The kept copy was read only for a withdrawn record without retractions, and a retraction ends the withdrawal.
- **Fix.** The copy is read for any record that is not served, and the import records all of its sentences as cut, even if it has recorded the sample before.
- **Test.** `TestAHeldFileThatAnEarlierReleaseDeletedIsKnownByAllOfItsText`.
- **Cost.** A retraction of a deleted file takes no fingerprints from the copy, so a file that takes its text has all new text held back until `--reinstate-unknown`.
