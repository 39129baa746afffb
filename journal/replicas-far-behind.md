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
| **The gateway notes the stores' revisions four times a second, and compares each reply with those of 30 s ago** | Chosen. For its first 30 s it asks the stores |

A reply that lacks them keeps its candidates, but its partitions don't count as searched. Another replica is asked only if one was last seen with them: when a load
puts a whole shard behind, asking all its replicas would multiply the searches that it can least afford.

## The cost

During a load that the index follows by more than 30 s, every answer is `partial`, whether or not the missing writes concern it. If the gateway and the stores have all
just started, or the gateway has and the stores are very busy, a replica gets up to 30 s more.
