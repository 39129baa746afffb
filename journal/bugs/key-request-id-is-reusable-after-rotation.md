# A key's request id could be used again after a rotation

- **Found by** an independent check of repeated writes, which a model ran.
- **It showed** when `CreateKey` came with a used `request_id` and another name, after `rotate secret`. A second key was made.
- **Cause.** The first fix of [a race across a rotation](key-made-across-a-rotation-is-unknown.md) hid the id under the newest secret, so a rotation renamed the receipt.
- **Fix.** The id is hidden under the oldest secret, and that race is settled by reading the key back.
- **Test.** `TestTheRequestIDOfAKeyStaysUsedAcrossARotation`.
- **Cost.** None besides that read.
