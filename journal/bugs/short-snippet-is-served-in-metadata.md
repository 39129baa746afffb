# short-snippet-is-served-in-metadata

- **Found by** a check of retractions, which a model ran.
- **It showed** when a value had under six words of a retracted sentence among others.
- **Cause.** `quotes` needed a statement.
- **Fix.** Any 20 letters of whole words in a row count, and any phrase that punctuation sets apart: [the rule for text in doubt](../text-in-doubt.md).
- **Test.** `TestAValueWithAFewRetractedWordsInARowIsWithheld`.
