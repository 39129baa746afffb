# A shift that is named a night late spreads walls

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as 65 walls for ten shifted records, against 20 when the shift is named at once. No wall was missing.
- **Cause.** A shift is told from a chain of moves by the text that each id had before. A night later that text has been replaced, so it counts as a chain.
- **Open.** No fix was tried in that follow-up. The script `shift-named-a-night-late-spreads-walls` shows it.
