# A deactivated user reads under a decomposed name

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a feed granted a document to a deactivated "renée", and spelt the accent as a combining mark.
- **Cause.** A rule linked only another case of a name. Other Unicode forms waited for the directory's next change to the user.
- **Fix.** The store also looks for the name's [plain form](deactivated-user-reads-under-composed-name.md) in the directory.
- **Test.** `TestAUnicodeFormThatTurnsUpLaterIsASpelling`.
