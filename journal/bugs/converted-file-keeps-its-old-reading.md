# A converted file kept its old reading

- **Found by:** A model.
- **It showed:** By reading the code: what release 0.4.0 had made of a converted workbook, masked cells included, stayed in the import's cache.
- **Cause.** Conversions are kept for every build, but as they were read, and not as the converter wrote them.
- **Fix.** Each has the edition of its readers. An older one of a workbook, slides or a message is converted again, and gets its earlier wording as any such file does.
  Others stay, since OCR is slow and may give other text.
- **Test.** `TestAConversionThatAnEarlierReleaseMisreadIsMadeAgain`.
- **Cost.** The first import after the upgrade converts those files again.
