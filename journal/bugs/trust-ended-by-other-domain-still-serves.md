# A trust that the other domain had ended still served

A model found it.

**How it showed.** The trusted domain deleted its side, and the server took none of its logins. Picket went on serving its accounts the files for Everyone.

**Cause.** Only the record of the server's own domain was asked.

**Fix.** The server's domain admits a group that the other's directory fills, and only while that has its own inbound record.

**Test.** `TestATrustCountsOnlyWhileBothDomainsShowIt`, in `directory/logins_test.go`.
