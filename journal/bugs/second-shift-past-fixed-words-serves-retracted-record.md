# A second shift past fixed words served a retracted record

- **Found by** an independent check of [repeated shifts](repeated-shift-spreads-wall-night-by-night.md), which a model ran.
- **It showed** where records differed only in numbers, and each id had a word of its own. After a second shift, a retracted record was served.
- **Cause.** Words that stayed at their ids passed for records that stayed, unless a trace went along that very move. A retracted text has no traces.
- **Fix.** No record is known to stay if traces go along the nearest moves that can be read, or along many in the load.
  Nor is it if both ids lose their own numbers, while most records keep theirs. A neighbour that keeps its words is no witness for two that don't.
- **Tried.** Trusting one trace nearby. A figure that a neighbour had by chance then closed three records.
- **Test.** `TestRestrictionsFollowAShiftPastWordsThatBelongToTheIDs`, `TestRestrictionsFollowOneNumberedRecordWithNewFigures`.
- **Cost.** On a night when part of a feed shifts, an edited record in the rest may take its old id's restrictions. So may one whose number no sketch has sampled.
  Where records differ only in numbers, a retraction still goes along a repeated move to a record that is edited.
- **Left.** If such records also get new figures in each numbered sentence on the night of a shift, a wall may stay behind, as it did before.
- **Script.** `shift-of-very-long-numbered-records-sheds-wall` shows what is left.
