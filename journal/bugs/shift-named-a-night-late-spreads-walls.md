# A shift that is named a night late spreads walls

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as 65 walls for ten shifted records, against 20 when the shift is named at once. No wall was missing.
- **Cause.** A shift is told from a chain of moves by the text that each id had before. A night later that text has been replaced, so it counts as a chain.
- **Tried.** Judging a move a shift, in `Load.compare`, if the load changes neither text and the two share no sentence. That gave the 20 walls, and passed the tests of shifts and chains. It was not kept: a chain of reworded texts that is named late meets the same condition, and could lose a wall. That case was not run.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
