# one-retracted-mail-blanks-every-later-mail-with-its-standard-subject

**Found by** a model.

**How it showed.** After one message with a standard subject was retracted, every new one lost its title and first chunk. It came with the marking of subjects, and was in no release.

**Cause.** A subject is no trace, so nothing knew that other messages served it.

**Fix.** The import's cache keeps a hash of each message's subject. One with which three served messages begin threads is a form. Replies don't count, since they repeat a secret just as well.

**Test.** `TestAStandardSubjectIsServedThoughOneMessageWithItIsRetracted`.
