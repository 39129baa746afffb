# election-after-restore-loses-later-grants

- **Found by** a check of the core under faults, which a model ran.
- **It showed** as later grants left out, for changes that nobody had made.
- **Cause.** A gateway's announcement of a new leader passed for a client's write.
- **Fix.** A change with no author and no ops is none. One with an author still is, since a repeated wall changes nothing.
- **Test.** `TestAnAnnouncedLeaderIsNoClientsWrite`.
- **Cost.** None.
