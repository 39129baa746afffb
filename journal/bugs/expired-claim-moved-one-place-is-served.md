# An expired claim that moves one place is served

- **Found by** an independent check of feeds that shift ids, which a model ran.
- **It showed** when a feed that repeats an old shift's `moved_from` moved one expired claim to the next id with a new reserve, and each id
  kept a sentence about its clerk. A retraction follows that move, and the expiry follows a shift of all records.
- **Cause.** From reading: `losesOwn` (internal/succession/again.go) asks that most of a record's sentences go, and here half do. So
  `findSecondMerges` (internal/gateway/loading/merged_again.go) makes no new link. `mayGainWithheld` only stops `Stays`, which carries no
  expiry. `TestNothingThatStaysAtAnIDLetsAClosedRecordIn` tests expiry only with records of one sentence.
- **Open.** Link the move again if the old id is expired and the taker gains a number that only that id had.
