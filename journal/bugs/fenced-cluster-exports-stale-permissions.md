# A fenced cluster and a standby exported stale permissions

**Found by** an independent check of upgrades and restores, run by a model.

**How it showed.** `export` on a fenced cluster exited with 0, and had a grant that its successor had revoked. On a standby, `audit who` said that no response had held a document which the primary had shown.

**Cause.** Listings ignore a hold, since a restored cluster needs them to be brought in step. The audit knew a restored cluster by a record that a standby gets only at its release.

**Fix.** A store whose gate is closed to writes lists nothing: that is a fenced cluster, a standby or an unfinished restore. The audit also knows a standby by its archive.
A finished restore that awaits its release still lists its own rows, since it takes the writes that correct them.

**Test.** `TestAStandbyKeepsRestoringAndServesNothingUntilItIsReleased`, and each test that calls `requireFenced`.

**Cost.** One more read of the store for a listing's first page.
