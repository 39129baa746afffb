# A killed backup couldn't be run again

- **Found by** reading.
- **It showed** as "is not empty", while its pin held up erasing.
- **Cause.** Its scratch folder was also its lock, and its pin had a random name.
- **Fix.** A file lock, and a pin that is named for the place, so the next run takes both over.
- **Test.** `TestABackupTakesOverWhatAKilledOneLeft`, which lays out the remains by hand.
