# A purge's receipt omitted retired nodes

**Found** by an independent check of the operator's tools, run by a model. A removed copy's directory still had the text.

**Cause.** Only vacated places were named, and a retired index node leaves none.

**Fix.** The receipt also names each index node that was revoked and is no longer a member.

**Test.** `TestAReceiptNamesRetiredIndexNodes`.
