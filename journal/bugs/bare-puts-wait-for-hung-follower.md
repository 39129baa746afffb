# Bare puts waited for a hung follower

- **Found by** a check of [dating without the leader](bare-write-fails-when-leader-restarts.md), which a model ran.
- **It showed** as 1 to 3.4 s for concurrent puts of one document that named its expiry, while a follower was paused.
- **Cause.** Each such put was dated before its record was read, and that asked every replica in turn.
- **Fix.** Only a put that would lift something is dated.
- **Test.** `TestOnlyAPutThatLiftsSomethingNeedsDating` has the rule. The wait itself was seen, and seen to end, only with the check's script, since no test is timed.
- **Cost.** A write that is then refused can still wait a second.
