# A raised digit of full size joined its number

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as "50012" for 500 with a raised 12.
- **Cause.** Only smaller type counted as a superscript.
- **Fix.** Within a number, a digit that is raised by a fifth of its size or more is one too, unless it is OCR's.
- **Test.** `TestPDFKeepsARaisedDigitOfFullSizeApartFromItsNumber`.
- **Cost.** The words of a page that has such a number are read twice.
