# A second shift with new figures shed walls

- **Found by:** An independent check of the fixes to feeds' shifts, which a model ran.
- **It showed:** A feed of short records shifted its ids again, and updated a figure in each sentence. 13 of 21 lost their walls.
- **Cause.** The moves had been named before, and no sentence was gained as it stood, so they passed for repeats.
- **Fix.** If both ids lose their own sentences, the move is made again, unless what only one stored text has, such as a name, clearly stays at its id.
  Likeness can't tell: records on one pattern differ by less than a sketch's error. A retracted id has no text to compare, so it takes its old id's walls each time.
- **Test.** `TestWallsFollowRecordsWithNewFiguresThroughLaterShifts`, and `TestASecondShiftIsToldFromARepeat` for the other side.
- **Cost.** A record whose sketch samples nothing that lasts gets its neighbour's restrictions, while the feed repeats an old `moved_from`.
