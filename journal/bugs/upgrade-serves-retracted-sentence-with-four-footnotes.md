# A sentence that 0.1.2 retracted returns with four footnotes

Open.

- **Found by** work on [the caps of the fingerprints](retracted-sentence-returns-past-caps.md), which a model did.
- **It showed** when a sentence with small numbers was retracted under 0.1.2, and came back with four spaced footnote marks after `--end-doubt`.
  With three it was held back.
- **Cause.** New text is compared with an earlier release's mark without up to three of its small numbers, or without all of them.
- **Why it stays.** Today's mark for this case needs the text, which 0.1.2 erased. Trying more choices was not built, since they grow exponentially.
  No other fix was tried.
