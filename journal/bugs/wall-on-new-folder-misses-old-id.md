# A wall on a renamed document's new folder missed its old id

Found by an independent check of loads, run by a model.

**How it showed.** A feed gave a document a new id and folder. A user who was then walled off from that folder read it under its old id.

**Cause.** The permission store copied each closing of the new id to the old ones. That had been extended three times, and could never follow a folder, a group or a clock.

**Fix.** Nobody reads an old id who may not read the document where it is now. The version store keeps `present_ids` in the old id's record, in the command
that moves the document or reuses the id, and the mirror and the auditor judge those too. The copying is gone.

**Test.** `TestAnOldIDIsReadOnlyByThoseWhoMayReadItsDocumentWhereItIsNow`, against a naive twin.

**Considered.** A fact in the permission store would end before the newcomer's text arrives, and so open the old text meanwhile. Withdrawing every old id at its move breaks
feeds that keep both. Passing on only walls and levels misses revocations, since a revoked grant looks like one that was never given.

**Cost.** Shards don't know the rule, so a search drops such ids in further rounds. An old id is unreadable while its new one has no grant yet.
