# A corrected rate was held back

- **Found by** an independent check of the fixes to fingerprints, which a model ran.
- **It showed** when a retracted line ended with 4.25 and no full stop. The same line with 4.75 was held back.
- **Cause.** Decimals that end a statement were taken for a full stop and a footnote's mark. Release 0.1.2 did so for one digit, as in 4.5.
- **Fix.** In retracted text they are a mark only if another sentence follows on the line, or they are one digit on a sum of money or a figure from 100 up.
- **Test.** `TestAWrongRateCanBeCorrected`, and `TestASentenceIsFoundOnceALongFootnoteOnItsAmountChanges` for the other side.
- **Cost.** At the end of a line, `£1000.12` that becomes `£1000.13` is served even if 12 was a footnote, and so is `45.3` that becomes `45.4`.
  Nothing tells those from corrections, which are the commoner. A correction of `250.3` to `250.4` there still needs `--reinstate`.
