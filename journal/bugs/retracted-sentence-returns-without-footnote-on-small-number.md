# A retracted sentence returned without the footnote on its small number

- **Found by** an independent check of the fixes to fingerprints, which a model ran.
- **It showed** when "on March 14.3 HMRC was told about it." was retracted, and the file lost the mark 3. The first sentence was served.
- **Cause.** [Decimals are a mark if a sentence follows](corrected-rate-is-held-back.md), but that had to be on one line and begin with a capital and a small letter.
- **Fix.** It may be wrapped, and begin with a quotation mark or bracket. After a lone digit, it may begin with any capital or a number. A currency's name or code is no sentence.
- **Test.** `TestAMarkOnASmallNumberIsKnownByTheSentenceAfterIt`, and `TestAFigureBeforeItsUnitCanBeCorrected` for the other side.
- **Cost.** A line that ends with "4.5 Mbps" and no stop, right above a line of prose, looks wrapped. Correcting its decimal needs `--reinstate`.
