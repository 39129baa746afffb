# A directory undid a revocation by sending a group again

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A person revoked a member of a SCIM group. The directory removed the members and added them, and she read again, with nothing listed.

**Cause.** Only a missing row waited 30 days. A source's removal agreed to the pin at once.

**Fix.** [One way for a source to agree](../one-way-to-agree.md).

**Test.** `TestAFeedAgreesToARevocationOnlyAfterThirtyDays` and the twin, in `store/permissions`, and `TestADirectoryThatSendsAGroupAgainUndoesNoRevocation`, in `scim`.
