# signed-attachment-locks-whole-mail

**Found by** a model.

**How it showed.** A plain message with a signed invoice attached was refused as locked.

**Cause.** A sealed part at any depth counted for the whole message.

**Fix.** Only a message that is sealed as a whole is locked. A sealed part is left out, with a warning.

**Test.** `TestAMessageIsReadAsMailProgramsShowIt`.
