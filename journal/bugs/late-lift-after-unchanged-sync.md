# late-lift-after-unchanged-sync

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** Late copies of abandoned commands lifted restrictions that a later sync had confirmed.
- **Cause.** A load sends only the difference, so the store closed nothing.
- **Fix.** A load's note closes one key for its source, which whatever weakens a row of that source opens. A sync compares again if a row was weakened between its listing and its note.
- **Test.** `TestALateWriteUndoesNoRowThatAnUnchangedLoadConfirmed` and `TestASyncSeesARestrictionLiftedWhileItCompared`.
- **Cost.** A `based_on` write that weakens a feed's row fails after any later load of that feed.
