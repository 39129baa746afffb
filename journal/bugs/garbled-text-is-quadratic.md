# Garbled text took quadratic time

- **Found by:** A follow-up of leads, which a model ran.
- **It showed:** A put of "Ã" and 80,000 "ƒ" to a document with a retraction took 44 s.
- **Cause.** Text was ungarbled until nothing changed, and each pass took off one character.
- **Fix.** It gets eight passes.
- **Test.** `TestTextIsUngarbledOnlySoManyTimes`.
- **Cost.** Retracted text that was misread nine times over isn't recognised.
