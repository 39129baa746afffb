# `--keep-old` revived an ended admin key

- **Found by** an independent check of the fixes, run by a model.
- **It showed** after both stores had lost a rotation, with the gateway that saw it down. `rotate admin-key --keep-old` kept the ended key, which then worked at every gateway.
- **Cause.** The command added a key to the record that had gone back, and its newer generation overrode the returning gateway's.
- **Fix.** While both stores have lost writes, only a rotation that ends every earlier key is taken. `--end-old` is refused too, since it keeps the directory's key.
- **Not chosen.** Trusting the directory's key, as `release` does: the lost rotation may have been made from another directory.
- **Test.** `TestNoAdminKeyWorksWhileOnlyADeadGatewayMayKnowOfItsEnd`.
