# The tests of whole clusters could hang on a small machine

- **Found by** a repeated run of the suite on six cores, which a model ran.
- **It showed** as a run that stood still for 38 minutes.
- **Cause.** Each cluster took one of a few slots. Tests that restore into a second cluster held all the slots, and each waited for another.
- **Fix.** A test takes one slot, however many clusters it and its subtests start.
- **Test.** `TestATestTakesRoomOnce`.
- **Cost.** None.
