# A catch-up served text that a later import had found gone

- **Found by:** An independent check of catch-up, which a model ran.
- **It showed:** The restored cluster imported a folder that was as the backup had it. Catch-up then recovered a section that had come and gone in between. A load of unchanged rows was undone too.
- **Cause.** Catch-up looked for clients' writes in the store's history, which has only changes.
- **Fix.** Each import of a root changes a key, and a restored cluster notes the documents that it confirms. Their newer versions are listed, and not recovered.
- **Test.** `TestACatchUpUndoesNoWriteThatChangedNothing`.
- **Cost.** A restored cluster keeps one empty record for each document that it has confirmed.
