# The word as typed counted only in short queries

**Found by** [the journal](../the-word-as-typed.md). In a query of five words, "insurer" and "insurance" had the same score for `insurer`.

**Cause.** Forms had made the answers to whole questions worse, so long queries ignored them.

**Fix.** There a term loses a 256th of its points in another form, which only orders chunks that are otherwise alike.
Gateways and shards must agree on every score, so the query says which way it is scored, and asks for this from protocol 7.

**Relevance.** nDCG@10 is now 0.3919, 0.851 and 0.749 on the three sets, where the journal has 0.3917, 0.851 and 0.730. Other fixes came between.

**Cost.** Long queries read the wordings of their best rows. In two runs on one shard of 200,000 rows, pasted text took 3 to 26% longer, and the usual searches were within 4%.

**Test.** `TestASentenceOfNineWordsIsALongQuery`, which had required equal scores, and `TestALongQueryIgnoresFormsOnlyForAnEarlierRelease`.
