# revocation-waits-behind-every-queued-grant

**Found by** a model.

**How it showed.** With 600 callers granting, a revocation by the same key waited for 595 of their grants.

**Cause.** All small writes shared one first-come queue in the gateway's lane, and another in the log.

**Fix.** The gateway no longer queues small writes. The store's leader does, in a flow for each author and kind, and charges a restriction a 32nd of its cost. Grants may fill only half of the gateway's open requests. About 150 grants now pass while a revocation waits: those that are in the log already, or on their way back.

**Test.** `TestARestrictionPassesAnyFlood`, `TestAFloodOfRestrictionsStopsNoOtherWrite` and `TestWaitingGrantsLeaveRoomForTheirKeysRevocations`.
