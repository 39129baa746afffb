# A repeated shift spread a retraction night by night

- **Found by** a check of shifted ids, which a model ran.
- **It showed** while a feed repeated an old `moved_from` and updated its figures. In a week, 16 of 19 innocent records were held back, and listed.
- **Cause.** Any edit took the retractions that an old id had got since the move, even after the two had parted. The taker was the next night's giver.
- **Fix.** A record that [stays at its id](repeated-shift-spreads-wall-night-by-night.md) takes none if the old id's marks find nothing new in it.
- **Test.** `TestARepeatedShiftMovesNothingAndALaterOneMovesAll`, and `TestARecordThatStaysStillTakesTheRetractionOfASentenceThatItGains` for the other side.
- **Cost.** The gateway reads the stored texts of edited records whose old ids have changed since their move.
- **Left.** If the feed omits the retracted record, and the one that names it changes its words, that one is held back. It goes no further.
- **Script.** `repeated-shift-retracts-edit-after-omitted-record` shows what is left.
