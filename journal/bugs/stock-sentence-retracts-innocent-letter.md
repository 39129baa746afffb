# stock-sentence-retracts-innocent-letter

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A deleted file and a new letter shared a stock sentence. Retracting the old id took a paragraph of the letter, unsaid.

**Cause.** Any chunk with one linked sentence was retracted. The sentences that a host had since given away counted as the file's too.

**Fix.** If the sentences are most of none of a host's chunks, the retraction is refused until `also` or `spare` names it. The answer names every other document that is closed. Only the file's own sentences count.

**Test.** `TestAStockSentenceCostsALetterNothingUnasked` and `TestARetractionNamesWhatAGuessClosesAndThatCanBeLifted`.

**Cost.** Such a refusal holds up the whole request. A footer that is most of a chunk still closes that chunk, until `import --reinstate`.
