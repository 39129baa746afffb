# A restore kept the damaged records of one bad read

**Found** by an independent check of the operator's tools, run by a model. It flipped a bit of the backup between the restore's check and its load. The run failed, the next succeeded, and a stranger had a grant.

**Cause.** The load read the file again, and wrote records before it reached the checksum. A second run only overwrites, so a record with a damaged key stayed.

**Fix.** The load is given no byte that a checksum hasn't vouched for. It reads the file once for its SHA-256, noting a CRC of each MiB, and then compares each MiB before parsing it. That costs a third read of the backup. Marking the cluster as spoilt would not have survived a kill before the checksum was reached.

**Test.** `TestNoRecordOfABadReadIsLoaded`, seen to fail with a single read, and the finder's script.
