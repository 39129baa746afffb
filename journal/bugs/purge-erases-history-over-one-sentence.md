# purge-erases-history-over-one-sentence

Found by a test of the links between versions, which a model wrote and ran.

**How it showed.** A handbook dropped a sentence that a new letter had. A purge of the letter dropped all the handbook's kept versions.

**Cause.** A purge doubted only the latest versions of other documents.

**Fix.** It walks twice, once only over firm links. Kept versions that only the other walk finds make it refuse, and name their document, unless that is retracted.

Later [no link counted as firm](../asking-before-erasing.md), and `--spare` ended the cost below.

**Test.** `TestAnActOnAnyIDReachesThePlacesOfItsFileAndNoOthers`, whose files now share stray sentences.

**Cost.** Such a letter can be retracted, but not purged until the handbook is retracted too.
