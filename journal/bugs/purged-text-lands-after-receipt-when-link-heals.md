# purged-text-lands-after-receipt-when-link-heals

- **Found by** a model, checking a record of requests against the promises.
- **How it showed.** A put's third copy was held up by a cut link. It arrived after the purge's receipt had named that replica, and stayed on its disk for two minutes.
- **Cause.** A node stored whatever was staged, however late.
- **Fix.** A node remembers the versions that have ended lately (131,072 at least, in about 13 MB at most), and the documents whose receipts it was asked for. It refuses such a document's
  content if that version had ended by the purge, or if its epoch has closed. Refusing all of the id's content would fail a new put. Having every receipt wait for its epoch to close
  would be complete, but adds 5 to 10 s to each purge. So late content is still stored, and swept as before, if the node never saw it committed and its epoch is still open, or if the id was put again before any receipt.
- **Test.** `TestPurgedContentThatArrivesLateIsRefused`.
