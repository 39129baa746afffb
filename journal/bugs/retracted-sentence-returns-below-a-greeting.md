# retracted-sentence-returns-below-a-greeting

**Found by** a model.

**How it showed.** A retracted sentence was served in a reply that quoted it, wrapped, right below "Hi Ben,".

**Cause.** The greeting was taken for the sentence's start, so the reply had no trace of it.

**Fix.** [Every new text is compared with all retracted text](../quotations.md), from every word on.

**Test.** `TestRetractedTextIsHeldBackHoweverANewFileQuotesIt`.
