# Answers from replicas that are far behind

## The problem

A shard was cut off from the stores while every document got a new version. Its old candidates failed the recheck, and it had no new ones. After 70 s, 57 of 100
documents were missing with no `partial`, even under `require_complete`. A replica was compared only with its peers, which were just as far behind.

## Options

| option | why not |
| --- | --- |
| The replica says how long it hasn't heard from a store | It misses one that hears and can't keep up, and fails a shard that has missed nothing |
| Ask a store each time what it had 30 s ago | It remembers 20,000 changes, which is less than 30 s under load |
| Refuse to hear such a replica | What it has is still right, after the recheck |
| **The gateway notes the stores' revisions four times a second, and compares each reply with those of 30 s ago** | Chosen. It asks the stores too, and takes the later answer |

A reply that lacks them keeps its candidates, but its partitions don't count as searched. Another replica is asked only if one was last seen with them: when a load
puts a whole shard behind, asking all its replicas would multiply the searches that it can least afford.

## What a second check found

At first a gateway asked the stores only for its first 30 s, and with the call that gives a bare write its basis.

| case | result | cause | now |
| --- | --- | --- | --- |
| A sound cluster, a gateway that has just started, and a client whose writes are refused | 590 of 3,462 answers were `partial` | That call counts revisions that changed nothing as being as old as the change before them. So a refusal of a moment ago was due | The stores name the last change. 0 of 2,361 |
| A gateway is paused for 40 s, while a shard is cut off and every document changes | 43 of 100 results and no `partial`, in 12 answers of 12 | Its own notes had nothing of that time | It always asks the stores too. That left the first answer wrong, so a search now waits for a new reading if the last is over 1.5 s old |

## The cost

During a load that the index follows by more than 30 s, every answer is `partial`, whether or not the missing writes concern it. The contract asks for that.
A replica gets up to 30 s more if the gateway wasn't watching and the stores can't tell either: they have just started, or have made over 20,000 changes since.
Each gateway sends eight more polls a second.
