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

`internal/lab/imports/nightly_cost.py` edits 100 files of 14 sentences each night, moves ten sentences out of walled files, and checks that just their takers are walled.
The importer and a cluster of four nodes shared 4 cores of an AMD EPYC whose other cores were busy. The two binaries took turns. Times are in seconds, with the importer's own CPU in brackets.

| files | binary | first import | three nights |
| --: | --- | --: | --- |
| 20,000 | 0.2.0 | 3.4 | 3.1, 2.9, 3.8 (5.7, 4.9, 6.2) |
| | now | 4.4 | 0.9, 0.8, 0.9 (0.9, 0.8, 0.9) |
| 200,000 | 0.2.0 | 31.9 | 35.8, 38.0, 36.8 (69, 72, 75) |
| | now | 67.0 | 6.5, 7.2, 8.6 (8.0, 8.7, 10.6) |

What each part gains, among 20,000 files, each in turn with 0.2.0 at a busier time:

| | three nights | 0.2.0 then |
| --- | --- | --- |
| The old rules, and no puts of unchanged files | 3.5, 3.6, 3.9 | 4.7, 3.9, 3.7 |
| The new rules, with the cache in memory | 3.9, 3.6, 3.2 | 4.6, 3.7, 4.1 |
| The new rules, with the cache on disk | 1.3, 1.1, 1.0 | the same |

We had guessed that the puts were the cost. They were a tenth of it at most: nearly all was parting unchanged files into sentences.

**What is left.** A night is five times faster, but still grows with the files, by 35 µs for each. No unchanged file is read, hashed or sent. The walk's `stat` is a tenth of what remains, and can't go
without a watcher that never misses an event. The rest is spread thin, over a dozen passes of the rules through every record, the dates of stale files, and the folders' rows of permissions. None has over a tenth.
Giving the rules only the changed records would end that, but rules 1, 3 and 4 would each need an index of their own, and the mirror's rows a proof that nobody has touched them. We didn't try it.

**The cost.** The first import takes 1.3 to 2.1 times as long, since it hashes every sentence and fills the cache. Leaving that to the second night would read it all back from the shards.
`changed_since` also passes over the changes of feeds, so a large feed's reload makes the next import of files wait for that history. We didn't time that.

## A damaged manifest

We had trusted Pebble's checksums to show all damage. The test that damages a random file failed now and then with every record listed twice, always after a flipped bit in the manifest.
Pebble takes that for a write that a crash has cut short, and opens. So a closed cache now has a digest of its manifests, and is emptied if they differ.
A cache that has crashed has no digest. Damage to that one's manifest would still pass.
