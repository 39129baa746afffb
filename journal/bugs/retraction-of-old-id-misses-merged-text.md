# retraction-of-old-id-misses-merged-text

Found by a test of the links between versions, which a model wrote and ran.

**How it showed.** Parts of two files went into longer ones, and the files went away. Retracting their ids left those parts in service.

**Cause.** A retraction followed no link of a part, since the store can't tell which chunks have it.

**Fix.** The gateway follows those links, reads each host, and retracts the chunks with the sentences in the same command. If it can't read a host in 5 s, the retraction is refused as `unavailable`. At first it retracted all of that host, so that one paused shard erased innocent text. A purge is refused, and names the host.

**Test.** `TestAnActOnAFileReachesItsTextAndNoOther`.

**Cost.** A retraction of whole documents first reads their records. A part that an import moves between that read and the commit is missed until the retraction is repeated.
