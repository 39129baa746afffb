# A long corrected query left a second typo

**Found by** a model, with a script on release 0.4.0.

**How it showed.** In a query of ten words with one typo, another word that was hidden during the search stayed uncorrected, in 232 of 8,758 answers.

**Cause.** The limit on the length of a query that is corrected was applied wherever suspects were listed, and so also to the query that the corrections had made longer.

**Fix.** The limit is asked once, of the query as it was typed.

**Test.** `TestAWordThatIsHiddenAtTheAnswersSnapshotIsCorrected` makes one write before each of a search's snapshots in turn.
