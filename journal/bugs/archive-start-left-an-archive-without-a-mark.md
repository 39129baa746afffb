# `archive start` left an archive without the mark of a stop

A model found it, in a check of release 0.4.0.

**How it showed.** With the same URL and another S3 endpoint it began a new archive. The standby of the first reported a fence that nobody looked for. An unmounted directory did the same.

**Cause.** Only URLs were compared.

**Fix.** The endpoint and the archive's id must match too, or `archive stop` comes first. The record by which gateways tell a stopped archive has the endpoint in its key.

**Test.** `TestAnArchiveIsNotLeftForAnotherAtItsPathWithoutAStop`, `TestAnArchiveInS3IsNotLeftForAnotherEndpointWithoutAStop`.
