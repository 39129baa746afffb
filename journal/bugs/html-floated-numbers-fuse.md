# Floated numbers fused

- **Found by** the check of file readers, which a model ran.
- **It showed** as "7250" for 7 and 250.
- **Cause.** Floats and positions didn't part text.
- **Fix.** Digits are parted at the edge of a floated, absolute or small raised element. See [the options](../what-a-reader-sees.md).
- **Test.** `TestHTMLKeepsNumbersApartAndKnowsItsFonts`.
- **Cost.** None.
