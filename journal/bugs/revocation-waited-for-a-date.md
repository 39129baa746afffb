# A revocation waited for a date

**Found by** a model, with a script on release 0.4.0.

**How it showed.** One replica was down, another's clock was 2 s slow, and a gateway had just started. It refused every revocation, though the store had a majority and a leader.

**Cause.** No write was sent until its date could be told, and that took the third replica's clock.

**Fix.** A write that only restricts is sent without one. The leader then dates it by the last time that was vouched for, plus what has elapsed, and no later than its own clock. That is never late. It can be early by a slow leader's error, so that a restore to just before it has the restriction too. I didn't add a mark for undated entries: it is a new format, and an early date already puts the write in every restore that should have it.

At first I took the test for what goes first in a queue as the test for what only restricts. A model showed that it also counts the removal of a wall, and any level, so `restore --to` served a user before her wall was lifted. A queue may guess generously, and a date may not.

**Test.** `TestARestrictionWaitsForNoDate`, in both stores, and `TestOnlyWhatCannotOpenGoesWithoutADate`.
