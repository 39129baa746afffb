# A lost move closed its old id by the wrong document

**Found by** an independent check's fuzzer of late catch-ups, run by a model, whose last leaks were reduced.

**How it showed.** After the backup a feed moved a to b, whose folder was then closed. After a catch-up, a's old line was served. It took an earlier document that had left b, or a later split of b that left a rest there.

**Cause.** A lost move had no first version, so it seemed to arrive before every departure from b, and reads judged a by where those led. And a lost move from b always took all of it.

**Fix.** It arrives in b's latest version here, or in the next if that one's document had left. An id on the way that kept a part is noted as a possible rest.

**Test.** `TestALostMoveClosesItsOldIDWhateverElseHasLeftItsNewOne`.
