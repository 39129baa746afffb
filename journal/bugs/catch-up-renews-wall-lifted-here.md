# catch-up-renews-wall-lifted-here

- **Found by** a check of the fix for renamed users, which a model ran.
- **It showed** as a wall of the backup's that was lifted in the restored cluster, and came back unnamed.
- **Cause.** What only this cluster had changed was passed on as absent on both sides, and any restriction that this cluster lacked was added.
- **Fix.** It is left lifted if the old cluster has its record and pin exactly as the backup does (`isLiftedHere`).
- **Test.** `TestACatchUpAfterWritesRecoversTheVersionsThatTheyDontBearOn`.
- **Cost.** If the old cluster has given it another source or pin, it still comes back.
