# A merge that is named late misses a taker of part of the text

- **Found by** a follow-up of [merges named late](reversed-merges-named-late-miss-retraction.md), which a model ran.
- **It shows** when c names b, b gains the text of the retracted a, and only a third import names a. c still serves the half of that text which it has.
- **Cause.** `takersOfWholes` asks for nearly all of a, since it can't tell a part from a footer.
- **Tried.** Asking for half. That passed the script, but retracted a whole innocent document that had only a's footer, as
  `TestARetractionOrExpiryFollowsMergesInReverseThatAreNamedLate` showed. It was undone.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
