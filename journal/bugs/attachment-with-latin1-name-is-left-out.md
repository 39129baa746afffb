# attachment-with-latin1-name-is-left-out

**Found by** a model.

**How it showed.** An attachment whose name was encoded in Latin-1 was left out, as a file without a name.

**Cause.** The library knows names of RFC 2231 only in UTF-8.

**Fix.** Such a name is decoded from any character set. An Office file without a name is known by its type.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
