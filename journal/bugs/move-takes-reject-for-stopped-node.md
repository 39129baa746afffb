# `move` took a firewall's refusal for a stopped node

- **Found by** an independent check of `move`'s question, which a model ran.
- **It showed** when a firewall rejected connections to a running host. Its stores were moved unasked, and it acknowledged a revocation that was lost.
- **Cause.** A refused connection counted as proof that nothing listens.
- **Fix.** A place is empty only if its address is this machine's, and `move` can itself listen there. No firewall changes that answer.
- **Test.** `TestARefusedConnectionDoesNotShowThatAPlaceIsEmpty`.
- **Cost.** Moving an only replica, or most of a store, from another machine always needs `--hosts-off` or a `yes`.
