# release-with-one-voter-down-erases-held-version

Found by the independent check of what `picket release` does after a loss, which a model ran.

**How it showed.** With one voter empty, one behind and one down, release gave up a held version, and the third voter then erased its only copy.

**Cause.** A majority of voters was taken to have all content.

**Fix.** While any index node is silent, release gives up nothing, retracts only documents written since the loss, and leaves the loss unchecked.

**Test.** `TestReleaseGivesUpNothingThatASilentVoterMayHave` in e2e.

**Cost.** Until every index node is back or replaced and release is run again, nothing is erased and `status` fails.
