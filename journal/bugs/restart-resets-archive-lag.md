# A restart reset the archive's lag

An independent check of the operator's reports, run by a model, found it. While S3 refused every call, `status` vouched for a revocation that the archive lacked, and the alert cleared.

**Cause.** A gateway counted the lag from its own start until it had read the archive.

**Fix.** If that first reading fails, or takes over 10 s, it says that the archive may lack any write, and counts the lag from 1970.

**Test.** `TestAGatewayVouchesForNoWriteUntilItHasReadTheArchive`.
