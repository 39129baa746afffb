# A moved clause shed its restrictions with its footnote

- **Found by:** An independent check of the connectors, which a model ran.
- **It showed:** A clause that got another footnote or link in its new file left its wall and its retraction behind.
- **Cause.** Passages, which link files, knew a sentence only with and without its number.
- **Fix.** A sentence's second hash is of its core: without decorations, accents, number, labels and the lesser cells of its row. A hash for each
  part [came later](clause-beside-wordier-cell-sheds-restrictions.md).
- **Test.** `TestAClauseIsKnownInAnyFormThatAnotherFileGivesIt`.
- **Cost.** Passages take five times as long (0.3 s for 3 MB of contracts, on a busy machine), and are 14% more; 110 are shared between contracts, against 101. Sentences that differ only in a short label link their files. Text that an earlier release
  retracted or withdrew has no core, so it links only where it stood bare.
