# Letters that quoted a retracted manual stopped every import

- **Found by:** A tester, which was a model.
- **It showed:** A thousand letters each quoted one sentence of a retracted manual of 1 MB. Every import then failed on the store's limit of 128 MiB for a write.
- **Cause.** A copy takes all of its giver's marks, and the importer sized its batches by their requests alone.
- **Fix.** The importer halves a put, a withdrawal or a batch of transfers or of a feed's moves for as long as the store refuses it as too much.
  The first fix missed the moves, which are written before their text.
- **Test.** `TestAnImportDividesAWriteThatChangesTooMuch` and `TestAnImportDividesMovesThatChangeTooMuch`.
- **Cost.** Each such letter still takes 0.2 MB of the version store, and each refused attempt is planned in full.
