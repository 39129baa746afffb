# A folder couldn't be retracted before a release

**Found by** a model, with a script on release 0.4.0.

**How it showed.** `picket retract --folder` and `--where` waited 30 s on a cluster on hold, and were told to bring in the retractions first.

**Cause.** The listing took a snapshot as a search does, and a hold refuses those.

**Fix.** A listing by folders or metadata goes on under a hold, for no user, and returns no text. The release repeats the retraction, for what loads have brought since. [A cluster on hold takes every restriction](../a-held-cluster-takes-every-restriction.md).

**Test.** `TestARecoveryKeepsTheRestrictionsOfWhatOnlyItsLoadsBring`, in `e2e`.
