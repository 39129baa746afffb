# Content that every replica had lost could not be put again

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** A load answered UNCHANGED and stored nothing, as did a put with the same `source_version`.

**Cause.** Both went by the record alone.

**Fix.** After the commit, the gateway asks the voters for the versions that the request left as they were. Lost ones that
the request has are staged again under the same content id, with their kept copies.

**Test.** `TestContentThatEveryReplicaHasLostCanBePutAgain`.

**Cost.** One store read and one call to each voter for a put that skips any document; a second if a shard doesn't answer.
