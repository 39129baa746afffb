# A repeated load replaced its documents with copies that had no vectors

- **Found by** an independent check of the core, which a model ran.
- **It showed** with an embedding endpoint, when a load was repeated under its `request_id` while most of a shard paused. After a restart vector search found none of its documents, and `status` passed.
- **Cause.** The repeat found its documents unchanged, so it embedded nothing. It then sent them again under the live content's id, since no majority confirmed that in time, and a later epoch's copy replaces an earlier one.
- **Fix.** A repeat that must send content again embeds it first. One that finds a majority holding it calls no endpoint, and none replaces a sound copy.
- **Test.** `TestARepeatedLoadSendsContentAgainOnlyWithItsVectors`.
- **Cost.** Such a repeat pays for its vectors again. Vectors that were lost this way come back only with a put of the document that isn't a load.
