# A damaged record of the embedding stopped a node

**Found by** a model, as a lead. An index node refused to start, and named two equal settings as different.

**Cause.** Damage to a name in `embedding.json` left valid JSON, in which that setting was zero.

**Fix.** An unknown name counts as damage, so the file is written anew.

**Test.** `TestARecordOfTheEmbeddingWithADamagedNameIsWrittenAnew`.
