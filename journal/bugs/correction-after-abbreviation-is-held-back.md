# correction-after-abbreviation-is-held-back

**Found by** an independent check of retractions, which a model ran.

**How it showed.** After "According to Mr. Quillon, …" was retracted, any new sentence that began "According to Mr." was held back.

**Cause.** Every full stop before a space ended a sentence, so the piece before it had a mark.

**Fix.** A piece that is one of a few stock lead-ins is marked only with what follows (`fingerprint/abbreviations.go`). What follows keeps its own mark.

**Test.** `TestAnAbbreviationEndsNoSentence`, and for the other side `TestWhatMayEndASentenceDoes`.

**Cost.** [Any other piece](retracted-sentence-returns-before-abbreviation.md) holds a correction back. "Ltd.", "St." and a lone initial can end a sentence, so they still do, and a correction after one is still held back. Marks that are stored stay as they are.

This fix and its exceptions have since been replaced by [the rule for text in doubt](../text-in-doubt.md).
