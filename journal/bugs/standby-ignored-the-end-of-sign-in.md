# A standby ignored the end of sign-in

A model found it, in a check of release 0.4.0.

**How it showed.** A standby with sign-in of its own served a token that the live cluster had come to refuse.

**Cause.** A replay skipped every record that the new cluster had before its restore.

**Fix.** Own settings lose what the old cluster's lose. The comparison is with the old cluster's earlier settings, or any change there would cost the standby its own URLs and applications.

**Test.** `TestAStandbysOwnSignInLosesWhatTheLiveClustersDoes`, `TestOwnSignInLosesOnlyWhatAnotherClustersHasLost`.
