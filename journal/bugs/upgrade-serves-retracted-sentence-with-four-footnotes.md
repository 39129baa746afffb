# upgrade-serves-retracted-sentence-with-four-footnotes

- **Found by** a check of retractions, which a model ran.
- **It showed** when a sentence with small numbers, retracted under 0.1.2, came back with four spaced footnote marks after `--end-doubt`.
- **Cause.** Only three numbers are tried as footnotes, and those marks have no skeleton.
- **Fix.** Text that opens as such a mark does, and has more numbers than that, is a question: [the rule for text in doubt](../text-in-doubt.md).
- **Test.** `TestAnEarlierMarkAmongManyFootnotesIsInDoubt`.
- **Left.** Four marks within the first 24 letters, beside a number of the sentence's own, hide the opening too.
