# retracted-sentence-returns-in-rewrapped-reply

**Found by** a model.

**How it showed.** A reply whose program wrapped the quoted lines anew, or made each a paragraph, served a sentence that was retracted from the first message. Nothing was asked.

**Cause.** A file got another's marks only if the two shared one exact trace, and a sentence that is broken over paragraphs has none.

**Fix.** [Every new text is compared with all retracted text](../quotations.md), without regard to where sentences or paragraphs end.

**Test.** `TestRetractedTextIsHeldBackHoweverANewFileQuotesIt`, which also has initials, bars, double spacing and answers between the lines.
