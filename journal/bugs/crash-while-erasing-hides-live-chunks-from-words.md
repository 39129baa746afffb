# A crash during an erasure hid live chunks from words

An independent check of the index, run by a model, found it. No word found them again, and `status` passed.

**Cause.** A slot is revived on the word of its vectors, which are erased after its postings.

**Fix.** Saved or copied postings are taken only if they have every row whose vector is not erased. Otherwise they are made again. That also mends files that an earlier release left so.

**Test.** `TestASlotThatComesBackHasItsWordsHoweverFarItsErasureGot`, which stops after each step.

The first check also refused the leading retracted chunks, which are made without words on purpose. The shard's twin caught that.
