# retracted-sentence-returns-with-its-link-spelt-out

**Found by** a model.

**How it showed.** A plain reply had a link's address in angle brackets within the quoted sentence, and served it.

**Cause.** Both traces and marks counted the address as words.

**Fix.** [Every new text is compared with all retracted text](../quotations.md). Text is also marked and sought without what mail programs write for links and pictures (`fingerprint/mail.go`).

**Test.** `TestRetractedTextIsHeldBackHoweverANewFileQuotesIt`.
