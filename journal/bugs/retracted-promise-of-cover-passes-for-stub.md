# retracted-promise-of-cover-passes-for-stub

**Found by** an independent check of retractions, which a model ran.

**How it showed.** A retracted "Your claim has been approved, Mr." was served again when the name changed. No release had this.

**Cause.** Any piece made of clerical words was a stub, and had no mark. Such words also make statements.

**Fix.** A stub is one of a few whole phrases, each unfinished without what follows. To drop "covered" and "approved" from the words would have left "The contract was signed".

**Test.** `TestWhatSaysSomethingBesideAnAbbreviationStaysRetracted`, and for the other side `TestAnAbbreviationEndsNoSentence`.

**Cost.** After any other lead-in, such as "The claim was handled by Mr.", a correction needs `--reinstate`, as in 0.1.2.
