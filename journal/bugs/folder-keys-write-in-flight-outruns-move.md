# A folder key's write in flight outruns a move

*Outdated: ended by [keys that are confined by prefix](../keys-by-prefix.md).*

Open. One fix was built and dropped.

**Found by** an independent check of confined keys, run by a model. An expiry that was delayed on its way to the version store landed after the document had been moved out.

**Cause.** The gateway compares the parents just before it sends the write. They are in the permission store, and the two stores share no transaction.

**The attempt.** Before a move was acknowledged, it wrote an empty command to the version store, stamped with its own revision. That store refused a folder key's write whose stamp was older than the highest that it had seen.
The script then passed, but there were two costs:

- With the version store down, a move failed as `unavailable`. It succeeds now.
- One stamp can't tell which document moved. Beside four feeds that filed other documents, 211 of 300 honest writes were refused, against none. The gateway could check and send them again, but would race the feeds each time.

**What a fix needs.** A move would have to leave a mark in the version store before it is acknowledged, for each document below what moves. Moves, which close access, would then wait for a second store.
A deadline on the write would only shorten the window.
