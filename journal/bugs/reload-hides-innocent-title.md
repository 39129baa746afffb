# An unchanged reload hid an innocent title

- **Found by:** An independent check of the core, run by a model.
- **It showed:** A feed sent a document again before a retraction had its fingerprints, and an index node restarted. The title, which had no word of the chunk, was withheld in every later version.
- **Cause.** The load paid the debt, which lets the shard erase the chunk, but compared only the values. The title's later check found the chunk gone, and doubted the title.
- **Fix.** A write that pays a debt makes the same notes as housekeeping does, `labelNotes`. Its own `valueNotes` has gone. A put that hasn't read the marks which that needs leaves the debt to housekeeping.
- **Test.** `TestALoadThatPaysADebtAndMakesNoVersionChecksTheTitle`. My first test had an excerpt among its values, so the load made a version, and it passed without the fix.
- **Cost.** A write that pays a debt also asks the shard for a seal, if the label has something to erase.
