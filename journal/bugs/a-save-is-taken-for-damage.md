# A save is taken for damage

**The sign.** `TestAgreesWithNaiveTwin/11-2000` failed twice on a very busy machine, once in a hybrid search and once in a sample. About 1,500 reruns passed.

**The cause.** A patch writes a piece of a file and then its checksum. So a scrub that finds a wrong checksum looks again, holding `segment.patching`. An erasure took that lock.
A save didn't, though it too erases dead rows first, in place if the postings are large enough to have a file of their own. A scrub that looked twice between the two writes dropped sound postings.

It needs a shard that is over a second old, since the first scrub waits that long, and a save that stalls between two system calls. The twin's shards seldom live that long on a quiet machine.

No answer was wrong. A node searches within `WithWords`, which reports the loss, so searches by words were refused there until the postings had been made again. The twin searches directly.
Release 0.3.1 has the same code.

**How it was found.** Reruns, the race detector and forced guesses had shown nothing: a slow merge, a wrong posting in a live row, an erasure after every change, 3,000 purges beside look-ups.
Reading suggested more wrong ones: a full disk, and a saved merge with blank rows that a restart refuses. What worked, on a copy of the code:

- a random pause of 1 to 64 ms before any statement of the background work, about a hundred times a second. Six times as many only kept the test from ending;
- timers of 5 ms for the scrub and the relief of memory;
- the shard's warnings, which the tests discard.

Within a minute it warned twice that postings would be made again, with `cause=<nil>`: the file was sound by then. One of those runs failed at the sample.

**The proof.** With the real timers, 20 ms between the test's steps, and a pause of 2.5 s between those two writes in a third of the saves' patches, 7 of 16 runs failed, two of them at the sample's line.
None failed at the hybrid search's, which reads the same postings. With the lock, none of 12 did.

**The fix.** A save takes the lock while it erases. `TestASaveIsNotTakenForDamage` holds it to that.
