# An expired claim that another cites is served after a repeated move

- **Found by** an independent check of expiries along repeated moves, which a model ran.
- **It showed** thus: An expired claim moves one place under a repeated `moved_from`, and is served if a live record cites its number.
- **Cause.** From reading: `takesExpiredNumber` (internal/succession/expired.go:26) discards each number that any live text had.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
