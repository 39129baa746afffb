# A raised footnote lifted a retraction

- **Found by:** An independent check of the connectors, which a model ran.
- **It showed:** A retracted sentence was served once its `<sup>3</sup>` or `^3^` was renumbered or added.
- **Cause.** Only the tags were left out, so the digit stayed in the mark.
- **Fix.** Both forms are footnote marks.
- **Test.** `TestAClauseIsKnownInAnyFormThatAnotherFileGivesIt`.
- **Cost.** An exponent that is written so counts as a footnote, as `²` does.
