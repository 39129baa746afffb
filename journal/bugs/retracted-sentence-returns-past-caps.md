# A retracted sentence returned past two caps

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** A sentence with small numbers was served once it gained four footnote marks. So was one in which `(xxvii)` became `(xxviii)`.
- **Cause.** The search left out three numbers or all of them. A numeral had at most four or five letters.
- **Fix.** Such a sentence also gets a new kind of mark: its words, and the count of its small numbers. The same words with four further numbers are held
  back. Trying more choices was not built, since they grow exponentially. One pattern knows every Roman numeral below 400.
- **Test.** `TestASentenceWithSmallNumbersIsFoundWithAnyNumberOfFootnotes`, `TestASentenceIsFoundWhenANumeralWithinItChanges`.
- **Cost.** A correction of a small number that also gains four footnotes is held back. Real contracts get a fifth more marks, with those of
  [remarks](short-retracted-cell-returns.md). There is no such mark for text that an earlier release retracted, or whose words are served with other numbers.
