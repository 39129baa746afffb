# An import costs what has changed

**The problem.** To follow a moved sentence, an import must know who has or had it. Release 0.2.0 worked that out anew each night: it read every file twice, hashed all
of its sentences, sent it to a gateway to be skipped, and read the stored text of every long file that it didn't cover. A night with 100 edits cost more than the first import.

## Where the index lives

| option | |
| --- | --- |
| In the version store | Right by construction, but every sentence of every file would pass through Raft, backups and catch-ups. Not built |
| In the index nodes | They have no erased text, and aren't trusted. Not built |
| **A disposable cache beside the importer** | The design's probe took 14.6 bytes a sentence, and 1.8 s for a million look-ups. Chosen |

With the records, each file's own traces and its status, the real cache takes 45 bytes a sentence: 125 MB for 200,000 files.

## Why it can't be wrong

- **Records** are followed by `changed_since`, which takes ids from the store's history and returns their present records. So nothing purged comes back, and a repeat is harmless.
- **The cursor.** Our first idea was a token. But when every node goes back together, the store keeps its history's name and uses its revisions again, so a cache from the lost future
  would pass. The cursor names one change by revision and by the leader's time, and each call reads that change again. `Version.written` was no use as a filter: transfers don't raise it.
- **Traces of text** are kept under the record's digest, so they are right in any cluster, and outlast starting over. Without a digest they last until then.
- **Damage.** Pebble's checksums find it, and the look-up is run again on an empty cache. There is no write-ahead log, since a lost log in the middle would leave a hole, and a lost flush only an older state.
- **Nothing is known only to the cache.** It could keep all 64 bits of text that is retracted later. Then a warm cache and a cold one would ask different questions, so it drops them.

`TestNoStateOfTheCacheGivesAWrongAnswer` compares it with reading everything, through flipped bits, lost and cut files, older copies, other clusters and a second import.

## The format of cuts

A transfer keeps its 32-bit `passages`, and gains `high_bits` beside them. One list of 64-bit numbers would be neater, but the store compares transfers with 32-bit samples in a dozen places,
and entries of earlier protocols must keep their effect. With halves, only `keys.AddTransfer` changed. Retracted text is still known by 32 bits, through its record.

## Skipping files

An unchanged put did three things besides nothing, and each needed a stand-in.

| it | now |
| --- | --- |
| closed the document to late puts | The root's confirmation does, and it now also covers plain puts |
| told a catch-up that the restored version is wanted | After a restore the cache starts over, and every file is sent once |
| judged retracted text and expiry again | A file is skipped only if nothing has touched its record, which is asked again after the import's own transfers |

A file is left unread only if its size, date, inode and time of change are as before, on a file system where no program can set the last. Size and date alone would miss `touch -r`.

## Timings

TIMINGS
