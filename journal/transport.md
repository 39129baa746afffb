# A small transport of our own between nodes

**Problem.** 3,000 searches a second are 60,000 shard calls and up to 30,000 polls, and the aim is 4 ms of CPU a
search over all nodes: about 130 µs for each call, both ends and the search itself included.

**Options.** Unary Connect or gRPC calls cost a stream, headers and a goroutine at each end. Streams of batches
would need our own ids, timeouts and batching on top, which is most of a transport anyway. Neither was built
for comparison, so this is a judgement and not a measurement.

**Choice.** Length-prefixed protobuf frames on TLS, about 450 lines (78a9e24). Callers append to one buffer and a
writer sends all that has gathered, so writes are shared under load with no added delay when idle. Replies are
callbacks on the reader, so a search to 20 shards starts no goroutine.

Two details came from thinking about pauses. Queueing never blocks, because a paused peer's full socket would
otherwise stop a fence. And a link's silence is counted in heartbeats, not seconds, so a process that wakes from
a pause doesn't hang up on everybody.
