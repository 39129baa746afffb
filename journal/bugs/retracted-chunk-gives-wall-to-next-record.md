# A retracted chunk gives its record's wall to the next

- **Found by** an independent check of feeds that shift ids, which a model ran.
- **It showed** on the night after the retraction, with no move and no shared sentence. The next record was walled, though not retracted. It
  spread no further in four nights.
- **Cause.** From reading: a retracted chunk makes its record unread, so `mayGainWithheld` (internal/succession/stays.go:78) takes its
  neighbour's new figures for a possible move. `TestARepeatedShiftMovesNothingAndALaterOneMovesAll` ignores the walls of all ids that may
  close, even if they stay open.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
