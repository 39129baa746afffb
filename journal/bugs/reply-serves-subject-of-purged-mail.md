# reply-serves-subject-of-purged-mail

**Found by** a model.

**How it showed.** A purged message's subject was served by a reply: as its title, in its first chunk, and in the quoted header.

**Cause.** The subject is the end of a sentence that the reader makes, with the sender and the date, so it had no mark by itself.

**Fix.** A subject of four words or more is marked with that sentence, and [compared with every new text](../quotations.md). For what release 0.4.0 retracted, the marks are made from the file at the next import. If that file is gone, nothing knows the subject.

**Test.** `TestRepliesDoNotServeTheSubjectOfARetractedMessage`, `TestRetractedTextIsHeldBackAsATitleOrAnAttachmentsName`.
