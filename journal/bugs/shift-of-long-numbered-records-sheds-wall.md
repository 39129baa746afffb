# A shift of long numbered records shed walls

- **Found by** a follow-up of [shifts past fixed words](second-shift-past-fixed-words-serves-retracted-record.md), which a model ran.
- **It showed** at a second shift with new figures, where records differed only in numbers and each id named its clerk. Some walls stayed behind.
- **Cause.** Each move was judged by itself. What stayed at the id outweighed the claim's number, which most sketches don't even sample.
- **Fix,** in part. `shiftsByNumbers`: a move is made again if a number of four digits or more goes along four of the 33 moves around it.
  In 1,674 seeded feeds, 513 records shed a restriction where 808 had, and no feed shed more. Some of those feeds shift by two ids and name one.
- **Tried.** Numbers of any length. A countdown of days then passed for a shift.
- **Test.** `TestWallsFollowNumberedRecordsPastMuchTextThatStays`.
- **Cost.** A restriction that now follows its record may also reach the ids after it.
  A feed that repeats an old `moved_from`, while each record gets the date or long number that its neighbour had, closes more on nights with no shift: 513 records, from 480.
  In all, those feeds closed 5,521 innocent records, and 5,301 before. On nights with no shift, the other nine kinds of record closed no more.
- **Left.** Shorter numbers, short chains, and many records of 300 words or more, where too few sketches sample the number.
  Giving the importer hashes of all stored numbers would show a key that may only import what those are.
