# A common grade had a search refused

**Found by** a check of the fixes to queries, run by a model. The fix for [signs](key-ignores-sign-of-number.md) caused it.

**How it showed.** `grade:A-` was refused for its cost beside 5,000 documents with A+. `balance:1` read every document with -1 in the same way.

**Cause.** No term had a sign, so each such document was read.

**Fix.** A key with a sign in any value gets terms with signs, and one that says so. Postings without that one are still read, so none need be made again.

**Test.** `TestAKeyWithASignReadsNoChunk`.
