# A whole catch-up turned sign-in off

A model found it, in a check of release 0.4.0.

**How it showed.** Any change to sign-in since the backup made a whole catch-up delete the settings, in silence.

**Cause.** It took the backup's settings for the new cluster's own, and those differed.

**Fix.** A restore records whether the cluster had its own. Others are replayed exactly.

**Test.** `TestAWholeCatchUpHasTheOldClustersLastSignIn`.
