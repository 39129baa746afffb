# Readers follow key changes, not commands

**Problem.** Gateways, 60 index nodes, the audit verifier and backups all need the stores' contents. If they
replay commands, each needs the state machine (preconditions, request ids, folder cycles) and the whole state,
and a second code path to load a snapshot. Arithmetic made it pressing: a full load is about 25M keys, and 60
index nodes reading all of it at 80 bytes is 120 GB through ten store replicas.

**Options.** None was built twice; this was decided on paper.

| option | against |
| --- | --- |
| Readers replay the Raft log | Logic in three places; no filtering; the history ends at compaction |
| One record for each object (all its viewers) | A document with 70,000 viewers rewrites 1 MB for each change |
| One key for each fact, and readers get the keys that changed | More keys: about 15M instead of 11M |

**Choice.** The last (9715779). A scan and a change are both lists of ops, so the mirror has one `apply`. The first
two bytes of a key are its partition, so an index node's filter is a bitmap and its scan is a few ranges. Old
values kept beside the changes give the auditor any past state without snapshots.

The fence reports the *applied* revision, not the commit position, and a write waits until a majority has applied
it. The argument is the same, and whatever a fence names can be read at once from the replica that named it.
