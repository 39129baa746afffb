# Moves from a widely shared folder stalled revocations

A model found it.

**How it showed.** At 100 moves a second from a folder with 30,000 viewers and one revocation, each move took 60 ms, and another key's revocations waited for seconds. So it was with 300 revoked users in 50 groups.

**Cause.** Each request read, encoded and hashed all of the folder's viewers, and looked up each revoked user's groups, in the one thread that applies writes.

**Fix.** The store remembers such a folder's last frozen rules and what has changed since, and a move reads only that (`../what-a-move-writes.md`).

**Test.** `TestAMoveCostsTheSameHoweverWidelyItsFolderIsShared`, and `frozen_twin_test.go` for the meaning.
