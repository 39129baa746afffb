# retracted-sentence-returns-before-abbreviation

**Found by** an independent check of retractions, which a model ran.

**How it showed.** "She disclosed her HIV status to her Dr." was served again when the next sentence changed.

**Cause.** What came before such a stop was marked only with what followed, and a name after it not at all.

**Fix.** Both have marks of their own, unless the first is [a stub](retracted-promise-of-cover-passes-for-stub.md), as "According to Mr." is. A count of words would let "The claimant was raped by Mr." go.

**Test.** `TestWhatSaysSomethingBesideAnAbbreviationStaysRetracted`.

**Cost.** After any other words, a correction behind the abbreviation needs `--reinstate`.
