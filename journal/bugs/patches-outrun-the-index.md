# Patches outran the index

Found by an independent check of limits, run by a model.

**How it showed.** One feed patched 3,000 long documents, and was never made to wait. The shard fell tens of seconds behind, and another key's new documents were late.

**Cause.** The pacing counted a patch by the bytes of its request, though a shard indexes the whole document again.

**Fix.** A patch counts a KiB for each of its document's chunks, which the mirror knows. Readers wait for a patch, so beyond the lead a key has one such request under way, not two.

**Test.** `TestAPatchWaitsForTheIndexAsAPutOfItsDocumentsWould`.
