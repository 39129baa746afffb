# Several answers stopped midway

Found by an independent check of loads, run by a model, as a lead.

**How it showed.** `picket review` with many names failed at one, as if it were misspelt.

**Cause.** An earlier answer had settled that question.

**Fix.** A name that was open when the command began is no error.

**Test.** `TestReview`.
