# Symbols set by a style were misread

- **Found by** the check of file readers, which a model ran.
- **It showed** as "10 mg" for "10 µg", and as ticks that vanished.
- **Cause.** Only `<font face>` was known.
- **Fix.** `font-family` is read, and an icon that is all that a cell has leaves a gap and a warning. See [the options](../what-a-reader-sees.md).
- **Test.** `TestHTMLKeepsNumbersApartAndKnowsItsFonts`.
- **Cost.** None.
