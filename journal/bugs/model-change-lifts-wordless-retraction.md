# model-change-lifts-wordless-retraction

**Found by** the journal's own list, which a model ran.

**How it showed.** A retracted chunk with only a vector was served after a change of model.

**Cause.** Its mark was of the old model's vector.

**Fix.** The document also gets a mark of the embedding. Under another, all its chunks with only a vector are held back until `--reinstate`.

**Test.** `TestAChunkWithOnlyAVectorStaysRetractedUnderAnotherEmbedding`.

**Cost.** A new kind of mark. What 0.1.2 retracted lacks it, and is still served after a change of model.
