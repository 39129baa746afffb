# `status` passed while a trail had one copy

- **Found by** an independent check of the fixes to the clients and the operator's tools, which a model ran.
- **It showed** as responses lost from the trail, when gateways were replaced one at a time with `status --wait` between.
- **Cause.** A gateway counted its copies again only if their keeper answered with a new start. A keeper that had moved didn't answer it at all, until it had learnt the address.
- **Fix.** A keeper that has fallen silent also makes it count again.
- **Test.** `TestAKeeperThatHasFallenSilentVouchesForNoCopy`.
- **Cost.** `status` can fail for a moment if a keeper takes over half a second to answer.
