# correction-after-abbreviation-is-held-back

**Found by** an independent check of retractions, which a model ran.

**How it showed.** After "According to Mr. Quillon, …" was retracted, any new sentence that began "According to Mr." was held back.

**Cause.** Every full stop before a space ended a sentence, so the piece before it had a mark.

**Fix.** Where the words on both sides leave no doubt, the piece is marked only with what follows (`fingerprint/abbreviations.go`). What follows keeps its own mark, unless it is only a name.

**Test.** `TestAnAbbreviationEndsNoSentence`, and for the other side `TestWhatMayEndASentenceDoes`.

**Cost.** "Ltd.", "St." and a lone initial can end a sentence, so they still do, and a correction after one is still held back. Marks that are stored stay as they are.
