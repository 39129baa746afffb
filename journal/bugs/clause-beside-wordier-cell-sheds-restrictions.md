# A clause beside a wordier cell shed its restrictions

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** A clause that moved beside a longer cell, or after a long label, left its wall and its retraction behind. So did one whose plain
  footnote changed after `Ltd.` or a figure.
- **Cause.** A sentence had one core: its wordiest cell, without the labels in its first 64 bytes. A plain mark needed three small letters before it.
- **Fix.** Every cell and field that stands alone is a core, and so is the rest of a cell from its first and last three breaks. Cores and marks use the
  same breaks. Digits after an abbreviation, a short word or a figure are a mark where punctuation shows it. Where they may be decimals, both readings count.
- **Test.** `TestAClauseIsKnownWhateverStandsBesideIt`, `TestASentenceIsFoundOnceALongFootnoteOnItsAmountChanges`, and
  `TestRowsThatShareOnlyShortCellsLinkNoFiles` for the other side.
- **Cost.** Real contracts and policies have 25% more passages, which take twice as long. 70 pairs of them share a passage that no third has, against 64.
  Taking every double space for a gap between columns gave 82% more passages, since justified text is full of them.
  1.7% of their sentences have so many parts that a copy counts as four sentences, and so takes on that text's retraction.
  A statement that ends with pence and no full stop links files whatever its pence, but [can be corrected](corrected-rate-is-held-back.md).
  A cell of up to five words and 39 letters with no full stop links no files: nothing tells it from a state such as "Awaiting loss adjuster report".
