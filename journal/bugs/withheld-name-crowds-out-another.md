# A withheld name crowds out another

Open. No fix was built.

**Found by** [the journal](../words-in-metadata.md).

**Cause.** A stale shard has no postings of a name that the withheld one had pushed past the limit, so it never proposes that document.

**What a fix needs.** Every search by words must name such documents to the shards, which must add their rows to its ranking, its listing and its samples. So far they only take rows out.
To wait for the shard instead would make every answer of a stale one `partial` after any retraction.

**A second look found no smaller fix.** Any limit that names share depends on the withheld one: by words it tells its length, and by names or by keys that it was there.
To let it keep its room would tell the same for good. Without a limit, a document's postings grow with its names times its chunks.
And if every search by words named such documents, it would begin again after each retraction, as those with an exclusion do, and a storm of them would make it `partial`.
