# Text that crosses a confined key's root waits for another key

*Outdated: ended by [keys that are confined by prefix](../keys-by-prefix.md).*

Open, and only read, with no attempt at a fix.

**Found by** an independent check of confined keys, run by a model. A sentence left the key's file for another root's, and the key's import left its file as it was stored.

**Cause.** The stored version is the only record by which a later import finds the move, and gives the other root's file the walls. The confined key may not write that file's rules,
so loading the new version would serve the sentence there without them.

**What a fix needs.** A record of the pending move that outlasts the put, and that the other root's next import applies.
