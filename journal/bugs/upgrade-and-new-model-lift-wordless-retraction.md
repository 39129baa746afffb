# A vector that 0.1.2 retracted returned under a new model

- **Found by:** An independent check of the fixes to upgrades, which a model ran.
- **It showed:** After `--reinstate-unknown` and a change of model, an import served the chunk.
- **Cause.** Ending the doubt gave the mark today's kind, but not the mark of its embedding.
- **Fix.** It adds that too.
- **Test.** `TestAnOldMarkOfAVectorGainsItsSpace`.
- **Cost.** A retracted chunk whose words are served elsewhere in its document has the same kind of mark. So that document's bare vectors are held back too after a change of model.
