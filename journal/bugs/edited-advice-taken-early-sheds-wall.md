# Edited advice that is taken early sheds its wall

- **Found by** a follow-up of [the same beside a footer](edited-advice-taken-early-beside-footer-sheds-wall.md), which a model ran.
- **It shows** when b's move to c comes a night before a's to b, and c has a's advice with a word added, and no exact sentence of a.
- **Cause.** `hasTakenEarly` and `takersOfGains` compare exact sentences.
- **Tried.** Closing a taker whose sketch has three pairs of words that a's has and b's lacked. That passed the script.
  But on documents of 1, 3 and 10 real contract clauses, it found an edited clause in 98%, 75% and 20% of 1,000 trials, and matched 0.8%, 2.1% and 3.3% of innocent takers.
  Those are far commoner, so it was undone.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
