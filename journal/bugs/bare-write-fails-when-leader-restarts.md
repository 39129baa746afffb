# A bare write failed when the leader restarted

- **Found by** a check of [the dating of bare writes](quickly-abandoned-grant-undoes-revocation.md), which a model ran.
- **It showed** as `unavailable` for a grant that followed its own program's revocation, with a majority up.
- **Cause.** Only the leader was asked how old its revisions were. It might be gone, or new, and have applied them late.
- **Fix.** The other replicas are asked if the leader shows nothing newer.
- **Test.** `TestAnAcknowledgedWriteIsShownToBePastWithoutItsLeader`.
- **Cost.** A write that really is late is refused only after all have been asked.
