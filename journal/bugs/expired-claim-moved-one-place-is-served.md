# An expired claim that moves one place is served

- **Found by** an independent check of feeds that shift ids, which a model ran.
- **It showed** when a feed that repeats an old shift's `moved_from` moved one expired claim to the next id with a new reserve, and each id
  kept a sentence about its clerk. A retraction follows that move, and the expiry follows a shift of all records.
- **Cause.** `losesOwn` asks that most of a record's sentences go, and here half do. So `findSecondMerges` made no new link, and only a
  link carries an expiry.
- **Fix.** `takesExpiredNumber` makes the move again if a number of four digits or more, which no live text of those compared has, leaves an
  expired id for the one that names it. At least one in eight of the numbers that the old id loses must go there.
- **Tried first.** The numbers that sketches sample. That still served the claim in 2 of 24 histories.
- **Test.** `TestNothingThatStaysAtAnIDLetsAClosedRecordIn`, where 13 of the 24 histories with an expiry fail without the fix.
  `TestAnExpiredClaimThatStaysIsHeldBackWhateverItsNeighbourGains` checks the other side.
- **Cost.** A record that gets its expired neighbour's last figure by chance may expire too. The rule doesn't see a move that only a name or
  a shorter number shows. A countdown of four digits, one apart at each id, spreads an expiry by one record a night, with it or without.
