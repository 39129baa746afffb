# retracted-sentence-returns-with-its-link-rewritten

**Found by** a model.

**How it showed.** A mail filter rewrote the address within a retracted sentence, and the reply served that.

**Cause.** A bare address counted as words.

**Fix.** Text is also marked and sought without bare addresses. For what release 0.4.0 marked, it is sought with the address that a filter has wrapped.

**Test.** `TestRetractedTextIsKnownWithoutItsSurroundingsAndItsLinks`.
