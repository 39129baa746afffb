# A thousand purges were never confirmed

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** A job purged 1,100 documents and asked for each receipt in turn. None ever said "erased".

**Cause.** A node forgot all the purges that it was following once it had 1,024, and a confirmation needs one to be remembered across a sweep.

**Fix.** It follows 262,144, each by a hash, and then forgets one at random. Forgetting the oldest would fail the same caller again. Keeping no state isn't possible, since an erasure must begin after the document's own content has gone.

**Test.** `TestThousandsOfPurgesThatAreAskedAboutInTurnAreConfirmed`.
