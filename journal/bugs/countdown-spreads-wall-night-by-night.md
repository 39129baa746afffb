# A countdown spreads a wall night by night

- **Found by** an independent check of feeds that shift ids, which a model ran.
- **It showed** with 14 named policies that began on successive days, each saying how many days it has left. Nothing moved or was retracted.
  One wall hid 7 of the 13 others in a week.
- **Cause.** From reading: each record gains, word for word, a sentence that its old id had. `Stays` (internal/succession/stays.go:53) then
  fails, though every name stays at its id.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
