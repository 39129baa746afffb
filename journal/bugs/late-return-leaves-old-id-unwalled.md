# A move that was made twice hid the way of a late return

Found by an independent check of feeds, run by a model. 0.3.0 has it too.

**How it showed.** A document went from a to b to c, back to a, and to b again. If the return was loaded last, a wall on b missed c.

**Cause.** Moves are declared by their two ids, so both moves from a to b counted as having the earlier time. The way from c led on through the first, into a circle, which was broken before b.

**Fix.** On a way, each move has the earliest of its times that is no earlier than the move before it. c is still judged by a too, which may be the rest of a split.

**Test.** `TestMovesChainByTheirTimes`, in "a move made twice", seen to fail.
