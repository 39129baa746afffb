# A sync removed a person's grant after a revocation

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A person revoked a row, the feed dropped it, and a person granted it again. The next sync removed it.

**Cause.** The grant went back to every feed with a request in the pin, and a request stays for 30 days after its row has gone.

**Fix.** [One way for a source to agree](../one-way-to-agree.md).

**Test.** `TestADroppedRowIsNeitherOfferedNorTheFeeds`, in `store/permissions`.
