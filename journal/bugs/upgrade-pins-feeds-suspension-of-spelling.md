# upgrade-pins-feeds-suspension-of-spelling

- **Found by** an independent check, which a model ran.
- **How it showed.** After the upgrade, a feed could not resume `user:ana`, whom it had suspended and whom the directory spells Ana.
- **Cause.** Release 0.1.2 copied the suspension to Ana as made by hand, and the upgrade carried that copy back.
- **Fix.** No wall or suspension is carried back that the spelling has already. `picket status` now counts a permission replica as behind until the upgrade's steps are done.
- **Test.** `TestAFeedCanEndWhatItClosedUnderASpellingBeforeTheUpgrade`, `TestJudge`.
- **Cost.** The copy on Ana stays until a person lifts it, as under 0.1.2. A person's own suspension of Ana can't be told from that copy.
