# A folder key's write in flight outruns a move

Open, and only read, with no attempt at a fix.

**Found by** an independent check of confined keys, run by a model. An expiry that was delayed on its way to the version store landed after the document had been moved out.

**Cause.** The gateway compares the parents just before it sends the write. They are in the permission store, and the two stores share no transaction.

**What a fix needs.** A move would have to leave a mark in the version store before it is acknowledged, for each document below what moves. Moves, which close access, would then wait for a second store.
A deadline on the write would only shorten the window.
