# Quoted advice counted as a stock sentence

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** A second merge brought closed advice to a summary's readers, since five closed letters quoted it.
- **Cause.** Only the sentences that the host gained were tested for being common.
- **Fix.** All that the two ids share must be common, and at most half of the old one's text. Going by who may read the other documents
  would close [the renumbered claim](stock-sentence-closes-renumbered-claim.md) again, whose reader may read none of them.
- **Test.** `TestAdviceThatLettersQuoteIsStillMerged`.
- **Cost.** A host is compared again when it and an old id that still has its text gain one footer.
  If the two share nothing else, advice that five others quote still passes for stock.
