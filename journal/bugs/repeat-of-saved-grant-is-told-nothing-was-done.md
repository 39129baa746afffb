# repeat-of-saved-grant-is-told-nothing-was-done

**Found by** a model, testing the pacing of the log.

**How it showed.** A grant was saved and its answer lost. Its repeat came while the key had over 2,048 grants open, and got `resource_exhausted`: nothing was done.

**Cause.** Only a store's leader knows of earlier copies, and the gateway's bound on waiting grants refused without asking it.

**Fix.** The gateway sends such a write marked as unwanted. The leader answers it from the receipt, or says that a copy is under way, or refuses it. A request that is refused before it is read, past 4,096 open ones, has no known id, so that refusal still speaks only for its own attempt.

**Test.** `TestAnUnwantedWriteIsRefusedUnlessItRepeatsASavedOne`.
