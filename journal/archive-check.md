# A restore to a time keeps every later restriction, and not only those that still stand

## The problem

`restore --to` compared each record at that time with its last value. An independent check closed a document, put a redacted version, and opened it again. After a restore to the time before, the user read the
unredacted version. That was so for a revocation, a wall, a level, a `requires`, a move into a walled folder and an expiry, and a suspension that had ended was gone too. Retractions and purges held, since their records remember them.

| option | why not |
| --- | --- |
| Withdraw every document that has a later version | Undoing puts is what the command is for |
| Keep a lifted restriction only where a document beneath it has changed | It needs the old cluster's folders and groups at every moment between |
| **List every value that a fact has had, and each document's earliest expiry** | Chosen. The list already takes several histories of one key |

Neither of the others was built. The cost is that a revocation which was made by mistake and mended holds again, and the list names it. The command also keeps every later change of a fact in memory.

## What else the check found

| case | what happened | now |
| --- | --- | --- |
| The log's last entry is damaged | No restore worked, even to an earlier time, since each began by reading it | It is a gap like any other. The fence follows it |
| `hand-over` while a shard is down | It said that the archive had every write, and the release found no gap, with a document's text missing | It waits for the content |
| A gateway's first trail file has no response | After a restore, `audit who` skipped the whole archived trail, up to "the year 294247" | It starts at the first response |
| Two standbys are released in turn | The second said that it had fenced the first, which went on serving | It says that it can't |
| A cluster is written to before its release | Later grants were left out in silence | They are named |

Four more were found by reading. A release that was killed just after it lifted the hold never learned where the old trail was. Two releases at once could both rely on one hand-over. A gateway that crashed
while writing left a file that no retention deleted. A receipt could compare a purge's revision with a snapshot's from before every node went back. Only the third has a test.

## What stays open

- Gateways don't write past a damaged last entry, since it may be their fence. `picket status` warns.
- After a store has gone back, its release doesn't take the lost restrictions from the archive, although they are there. A restore does.
