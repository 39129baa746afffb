# A withheld name crowds out another

Open. One fix was built and dropped.

**Found by** [the journal](../words-in-metadata.md).

**Cause.** A stale shard has no postings of a name that the withheld one had pushed past the limit, so it never proposes that document.

**What a fix needs.** Every search by words must name such documents to the shards, which must add their rows to its ranking, its listing and its samples. So far they only take rows out.
To wait for the shard instead would make every answer of a stale one `partial` after any retraction.

**A second look found no smaller fix.** Any limit that names share depends on the withheld one: by words it tells its length, and by names or by keys that it was there.
To let it keep its room would tell the same for good. Without a limit, a document's postings grow with its names times its chunks.
And if every search by words named such documents, it would begin again after each retraction, as those with an exclusion do, and a storm of them would make it `partial`.

**The attempt** removed the limit, and the script passed. With 240 words of names on 30,000 short chunks, loading took two to three times as long, and the index node's peak memory went from 181 to 284 MiB.
The 64 KiB that metadata may have hold some 30 times as many words. A shard with the old postings also missed the later names in an answer that was not `partial`, so every shard would have to remake its postings.

**A third look** considered having the gateway read these documents, as it now does [patched ones](patch-during-search-is-missed.md). That would mend the results and the counts, but not the samples:
the crowded-out name would still weigh differently, and could still be taken for a typo. It would also have every search by words read all such labels from a stale shard. It was not built.
