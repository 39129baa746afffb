# retracted-sentence-returns-in-latin1-reply

**Found by** a model.

**How it showed.** A reply that was labelled ISO-8859-1 had Windows' apostrophe, which was read as […]. The retracted sentence around it was served.

**Cause.** The dots ended a sentence, so the reply had no trace of the whole.

**Fix.** [Every new text is compared with all retracted text](../quotations.md), which passes over punctuation.

**Test.** `TestRetractedTextIsHeldBackHoweverANewFileQuotesIt`.
