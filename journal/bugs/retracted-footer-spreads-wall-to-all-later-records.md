# A retracted footer spreads a wall to all later records

- **Found by** an independent check of feeds that shift ids, which a model ran.
- **It showed** in a feed of 14 records with new figures each night and no move. Two nights after the retraction, the walled user had lost
  all 10 later records. Another user still read the text of 8 of them.
- **Cause.** From reading: the footer's mark retracts the next record's chunk too, and `mayGainWithheld` (internal/succession/stays.go:78)
  and `IsOver` (parted.go:36) no longer let an edited record beside unread text count as staying. The moves are made again, apparently as
  one chain. `TestARepeatedShiftMovesNothingAndALaterOneMovesAll` skips its check of walls for this case.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
