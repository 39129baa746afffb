# A `member_revoked` row lifted the group's walls

**Found by** a tester of moves and loads, run by a model.

**How it showed.** After an import of the row, its user read what the group was walled off from.

**Cause.** The step speaks as a person does, and with the scope `lift` that keeps no walls unless the request asks.

**Fix.** Every request of a load sets `keep_walls`.

**Test.** `TestARowThatRevokesAMemberKeepsTheGroupsWalls`, in internal/ingest/importer.
