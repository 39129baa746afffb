# attached-mail-shows-its-bcc

**Found by** a model.

**How it showed.** An attached message whose lines ended in bare carriage returns had all its headers served as its sender, its Bcc too.

**Cause.** Line ends, byte order marks and a mailbox's first line were mended only in a file's outermost message.

**Fix.** Every message, at any depth, is read by one function that mends them. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
