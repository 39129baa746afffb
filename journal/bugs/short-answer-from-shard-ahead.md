# A shard that was ahead made an answer short

- **Found by** a recorded run, which a model ran.
- **It showed** as an empty answer without `partial`, at a snapshot that allowed five chunks.
- **Cause.** A search waited for the mirror to reach its shards once, and not after it asked them again.
- **Fix.** An answer that is short, or goes by words, waits after every ask, and is `partial` if the mirror stays behind.
- **Test.** `TestAShortAnswerHasAllThatItsSnapshotAllows`.
- **Cost.** One more fence for such a search, when a shard is ahead.
