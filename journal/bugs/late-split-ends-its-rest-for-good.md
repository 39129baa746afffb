# late-split-ends-its-rest-for-good

**Found by** a model that tested the gate for feeds.

**How it showed.** A split's batch came after an export that had edited its rest. No later line served the rest again. The gate had brought this.

**Cause.** The late line's move ended the id, and its proof that the id stays was dropped with its text.

**Fix.** A line that is known to be earlier leaves its proof, as one with a lower `source_version` does.

**Test.** `TestALateSplitLeavesItsRestToTheNextSync`.
