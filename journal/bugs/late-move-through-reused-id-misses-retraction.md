# A late move through a reused id missed a retraction

Found by an independent check of feeds, run by a model. 0.3.0 has it too.

**How it showed.** A feed renamed a to b. The next night it renamed b to c, and gave b to a newcomer. The first night was loaded after c was retracted, and a went on serving the text.

**Cause.** The store looked for the document's later places from b as it is now, and so followed the newcomer.

**Fix.** It also starts from the version in which the move arrives. The seeded twin then found two more of the kind:

- An outdated line's move into an id that had expired left its old id served. It is withdrawn.
- An old id that inherited from another part of a split took that one's revision of retraction, and so seemed to have had the whole's. That revision now counts only if the put inherits nothing.

**Tests.** `TestALateLineWithdrawsTheOldIDsOfAClosedDocument` and `TestANightThatIsLoadedLateLeavesNoClosedTextServed`, seen to fail.
