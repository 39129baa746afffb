# A sorted search left a typo beside a grant

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A word that was hidden at the answer's snapshot, and granted just after, stayed uncorrected, in 228 of 8,205 answers.

**Cause.** The glance, which spares a sorted search its survey, was rechecked at a snapshot of its own, after the answer's.

**Fix.** It is rechecked with the candidates, at the answer's snapshot. That takes one snapshot less.

**Test.** `TestAWordThatIsHiddenAtTheAnswersSnapshotIsCorrected` makes one write before each of a search's snapshots in turn.
