# A write without a request id was applied twice

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A key was widened, the answer was lost, and a colleague narrowed the key. The first client repeated its write with a newer basis, and the key was wide again. Synonyms and sign-in did the same.

**Cause.** Those messages have no `request_id`, so the store kept no receipt.

**Fix.** Both clients name each write in the header `Picket-Call`. For a message without an id, the gateway makes one of that name and of the message. I didn't add the field, because a gateway of 0.4.0 refuses unknown fields, so a key couldn't have been revoked during an upgrade. Refusing to repeat such a write would have failed every ordinary failover.

**Test.** `TestAWriteWithoutARequestIDIsAppliedOnce`.
