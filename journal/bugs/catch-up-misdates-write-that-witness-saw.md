# catch-up-misdates-write-that-witness-saw

- **Found by** an independent check of catch-up, which a model ran.
- **It showed** as advice to repeat only what came after a lost revocation, and as exit 0 for the witness's disk alone, or the stores' alone.
- **Cause.** The advice always began at the survivor's end, and a run kept neither the survivor's lineage nor the witness's point.
- **Fix.** If the store wrote on without the write, the advice begins at the backup. `origin` keeps the lineages, and the points that no survivor has had.
- **Test.** `TestASurvivorIsOutrunOnlyByAWriteOfItsStoreThatItLacks`.
- **Cost.** Two fields in `origin`. Every later run exits with 1 until a replica with that write turns up. That doesn't hold up `release`.
