# A repeated shift spread a retraction night by night

- **Found by** a check of shifted ids, which a model ran.
- **It showed** while a feed repeated an old `moved_from` and updated its figures. In a week, 16 of 19 innocent records were held back, and listed.
- **Cause.** Any edit took the retractions that an old id had got since the move, even after the two had parted. The taker was the next night's giver.
- **Tried.** Sparing a record that [stays at its id](repeated-shift-spreads-wall-night-by-night.md), if the old id's marks find nothing new in it.
  That [served a retracted record](short-shift-past-numbered-places-serves-retracted-record.md).
- **Test.** `TestARepeatedShiftMovesNothingAndALaterOneMovesAll` bounds it to one record a night.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
