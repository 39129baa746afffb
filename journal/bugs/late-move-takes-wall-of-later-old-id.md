# A late move took the old ids of its id's next document

Found by the seeded twin of late nights, and then shown on real processes.

**How it showed.** A feed renamed a to e, and b to a the next night. If the first night was loaded last, a later wall on the old id b missed its document at a.

**Cause.** When a document leaves a reused id, the permission store makes the links that led to the id lead to the new one. Links have no times, so it took those of later moves too.

**Fix.** A copy says if it is `late`: an earlier load has reused the id, or merged into it since. The links then lead to both, from protocol 7 on.
Leaving out `from_version` would do that too, but the store could no longer tell the copy's repeat.

**Cost.** What closes an earlier id of either document closes both.

**Tests.** `TestALateMoveFromAnIDLeavesItsNextDocumentItsOldIDs`, seen to fail, and `TestANightThatIsLoadedLateLeavesNoClosedTextServed`.
