# long-footer-purges-file-saved-over

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A short letter with the firm's long footer was saved over a renamed file. A purge of the old name erased it.

**Cause.** Two versions were one file if they shared most of their sentences.

**Fix.** Only the version that arrived is certain. See [asking before erasing](../asking-before-erasing.md).

**Test.** `TestAPurgeErasesNoLiveDocumentByAGuess`.

**Cost.** A purge of an old name needs `--also` once the file has a second version under its new one.
