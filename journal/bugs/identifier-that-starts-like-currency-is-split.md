# An identifier that starts like a sum was split

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** as a match for `2026-0041` in SAR2026-0041.
- **Cause.** A currency's code was cut off whatever was joined to the word.
- **Fix.** A joined word is cut only if it has thousands, or is joined to another sum or a unit.
- **Test.** `TestAnIdentifierThatStartsLikeASumStaysWhole`.
- **Cost.** `100` does not find "USD100-200", which looks like an identifier.
