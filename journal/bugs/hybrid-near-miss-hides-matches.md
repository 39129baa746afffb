# Chunks just under `min_similarity` hid hybrid matches

- **Found by** the check of the index, which a model ran.
- **It showed** in a shard of over a million chunks: as a short answer without `partial` under `max_per_document`, and as an empty `partial` one among thirty such chunks.
- **Cause.** To spare reads, a shard chose by upper bounds which chunks to keep and to read. A bound can't tell whether its chunk matches, and a top-up read the same ones again.
- **Fix.** Under a cap, or once a hit that was read is no match, the shard reads until its hits are certain.
- **Test.** `TestChunksThatAreAlmostNearEnoughHideNoMatch`. `checkCeiling` now covers caps too.
- **Cost.** Such searches read more vectors from content. The typed benchmark with `--by both` showed no change.
