# An identifier with an @ was missed in a file's name

- **Found by** a check of the fixes to search, which a model ran.
- **It showed** as `ana@larkmoor.example` missing `ana@larkmoor.example.pst`, and `logo@2x` missing `logo@2x.png`.
- **Cause.** The fix for addresses took every word after an @ for part of a domain.
- **Fix.** The usual extensions of files end a domain, and a version such as 4.17.21 is no domain.
- **Test.** `TestAnIdentifierWithAnAtSignIsFoundInAFileName`.
- **Cost.** An unusual extension still reads as part of the domain, and the domain `.zip` reads as an extension. `Email-ana@…` is still another address.
