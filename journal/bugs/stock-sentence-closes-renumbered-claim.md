# A stock sentence closed a renumbered claim

- **Found by:** An independent check of the fixes to feeds' merges, which a model ran.
- **It showed:** A feed named a claim's old id every night. The claim gained a stock sentence that the newcomer at that id had too, and lost its reader.
- **Cause.** One shared sentence was taken for a second merge.
- **Fix.** A sentence that five other documents of the input have doesn't count, unless such sentences are most of the old id's text.
  A move that is named for the first time is compared whatever it brings.
- **Test.** `TestAStockSentenceIsNoSecondMerge`.
- **Cost.** One more reading of the input. A feed of only the night's changes may have too few documents to show that a sentence is common.
