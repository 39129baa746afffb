# A typo stayed after a correction was withdrawn

**Found by** a model, with a script on release 0.4.0.

**How it showed.** One write showed one typed word and hid the other. The hidden one stayed uncorrected, in 86 of 8,500 answers.

**Cause.** When the corrected results had the typed word after all, the search was made again as typed, and that answer was never checked for typos.

**Fix.** It is checked like the first. Going back is now paid from the search's one budget, so it ends, and is partial if the budget runs out.

**Test.** `TestAWordThatIsHiddenAtTheAnswersSnapshotIsCorrected` makes one write before each of a search's snapshots in turn. My first test also wanted no correction of a word that had just come, which no promise gives: an opening may be late.
