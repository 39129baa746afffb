# An index node could erase committed content that had been staged again

**Found by** a model's reading of the code. It was shown with real index nodes and a made-up store, in the package's test, and not on separate processes.

**How it showed.** A node whose feed and reads came from a follower that lacked a put erased that put's content, when it was staged again.

**Cause.** Committed content is staged with the epoch 0, which is closed at any revision. So a record from before the commit condemned it, where a real epoch would have shown that the record was too old.

**Fix.** A sweep judges such content only at a revision that a fence has given since it was stored.

**Not done.** Staging with the present epoch would replace a sound copy, which may have been blanked since.

**Test.** `TestAFollowerThatLacksACommitCondemnsNoCopyThatIsStagedAgain`.
