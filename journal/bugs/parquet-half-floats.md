# 16-bit floats were refused as metadata

- **Found by** an independent check of the file readers, which a model ran.
- **It showed** as a refusal that said that numbers are taken.
- **Cause.** Only vectors decoded them.
- **Fix.** Metadata does too.
- **Test.** `TestOddValuesOfMetadataAreKept`.
- **Cost.** None.
