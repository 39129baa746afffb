# automatic-reply-serves-subject-of-purged-mail

**Found by** a model.

**How it showed.** A purged message had a short subject. "Automatic reply:" or a ticket's tag beside it let an answer serve it.

**Cause.** A short subject counted only after one of a few known labels.

**Fix.** It counts wherever only labels and tags stand around it in a message's subject.

**Test.** `TestRepliesDoNotServeTheSubjectOfARetractedMessage`.
