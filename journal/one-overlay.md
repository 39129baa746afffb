# One overlay for patched and withheld values

**The problem.** Shards answer from the labels that they have indexed, and each stage of a search made up for newer ones in its own way, or not at all. Scripts showed three results:

- A corrected answer said that nothing matched "Smyth", and showed the other half of the patch that had added that name.
- A sorted search followed a document to its patched version, with the chunk that had been best before.
- A withheld name still took up room among a document's 64 words of names on a stale shard, which told how long it was.

**The rule** is in `search/overlay.go`. What is withheld is told to the shard. What was patched during the search is read by the gateway. For anything else the search waits, or is `partial`. One function,
`overlay.over`, divides the documents between the last two, for results, sorted lists, counts and the survey of typos. It does no I/O, so a search with one loop can keep it. I did not build that loop: none of the three bugs was in the loops.

## Typos

| option | verdict |
| --- | --- |
| Keep the typed word in the corrected query | It would be weighed, and a match outside the filters would still go unseen |
| Survey again after the answer | Another round for every correction, and still another snapshot |
| **Hold the survey to the answer's snapshot, by the overlay** | Chosen. It costs a fetch only if a visible document was patched meanwhile |

With that, my scripted test passed and the script on real processes still failed, in 2 answers. The survey's shard was *ahead* of the snapshot, so the chunk with the word failed the recheck, and no patch was
newer than the shard. A survey now lets the mirror catch up first, and the test has that order too.

My first survey waited for a stale shard whenever it had proposed a patched document. Sorted searches survey every word that their results lack, so a feed would have made them wait for nothing. It waits only if a word seems absent.

**A correction is a word.** Two shortcuts took a spelling on its stem's word: when there was only one, and when no spelling was found. Both are gone, so a correction with one candidate now takes a round to read it.
"vehicel" no longer finds a text that has only "vehicles". To offer that form would be a correction of two slips.

## The 64 words of names

| option | verdict |
| --- | --- |
| No cap, with names indexed once a document | A new format of postings, and samples, phrases and prefixes would each need it |
| Wait for the shard | Any withheld value would make all its readers' searches `partial` beside a stale shard |
| The gateway reads such documents, as it does patched ones | It can't mend the samples, so scores would still tell |
| **Tell the shard, whatever the query** | Chosen; the others were rejected on paper |

The shard then reads the rows of a told document whose remaining names have one of the query's terms, for results, lists and samples alike. A search pays a round only if its user may see a document that lost a value after
the shard's revision. Otherwise it pays one pass over the mirror's partitions, and none if no shard is behind.

**What is left.** A word's weight is drawn without the chunks of a document that is patched during the search, as if it were indexed late. A hybrid search with operators may miss a chunk that is similar, and meets them only by such a name.

## Signs in a search by vector

`flood -cargo` was embedded whole, so cargo came first. To refuse operators would break programs that send prose in that mode, and to obey them would make it a hybrid search. It now embeds only what is sought, and `interpreted` names the rest.

## Review

**Under a feed** that patched two of a user's eight documents about 80 times a second, 750 searches had no wrong result or order. A typo of the name that the feed moved was `partial` in 29 of 150, where 0.3.1 said of 30 that
nothing matched. A typo of a word in the text was `partial` in 14, against 7. A patched document leaves the samples whole, whatever its words, so its absence from the weights tells of nothing hidden (by reading).

A second such test failed at once: the typo's answer was whole and empty. Patched documents were read only to confirm a correction, and not when the survey had found none. They now are, and the survey is made again if one has a neighbour.

**Chunks' values.** Two more ways left a withheld value in a chunk. A command never learns the cluster's protocol, so a backup that marked a retraction itself planned an erasure without chunks, and copied the value.
And a catch-up sealed the old cluster's erasure again, whatever it listed. Both now call `loading.ErasureOf`, with the stores' protocol.

`TestAgreesWithNaiveTwin/11-2000` failed twice while this was written, for a cause that is older: see bugs/a-save-is-taken-for-damage.md.
