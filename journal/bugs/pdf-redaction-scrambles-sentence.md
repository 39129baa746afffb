# A redaction scrambled its sentence

- **Found by** the check of file readers, which a model ran.
- **It showed** as a sentence that was served as a table.
- **Cause.** The holes were taken for gutters.
- **Fix.** A gap keeps the place of covered words. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFLeavesAGapOrASentenceOut`.
- **Cost.** A redacted file gets a warning.
