# Traces of lost writes

A store that goes back forgets purges, holds and copies of restrictions. `picket release` now compares it with the index and the
other store, takes each difference to mean the strictest thing that it can, and lists it. `internal/backup/setback` has the table.

The options were weighed on paper. Only the last of each table was built.

| for erased content | against |
| --- | --- |
| Only name purges in the advice | A feed's next put serves the text |
| Index nodes keep a list of what they erased, and why | It would tell a purge from a deletion, but is a new format that each node must keep for ever |
| Retract whatever lacks content | Every document that a lost put replaced would need `reinstate` |
| **Retract it unless the lost writes left whole later content** | Deleted files are retracted too, and so are those that were edited as they moved |

The index can't tell a purge and a later put from a put, and the version store's links know no folders. So **a write that nothing else
can find again leaves a trace in the other store**: an import's copies of restrictions in the version store, and retractions and purges in
the permission store. Each kind has one key and is read from the history, so nothing grows or needs sweeping.

| for a purge that a put has covered | against |
| --- | --- |
| Refuse any put of a replaced version's text | It misses what was put and purged in the lost time, and refuses innocent text |
| Gateways follow the version store's history, and copy its retractions | It would outlast a gateway's crash, but each would read every load a second time |
| A trace with the text's marks | Megabytes for every mirror to receive, and fingerprints in a second store |
| Acknowledge nothing without its trace | A retraction must work while the permission store is down |
| **A trace with ids, version and positions, awaited for 100 ms and then retried** | A second write for each retraction. If the version is lost too, all new text in the document needs `reinstate` |

| for the other names of retracted text | against |
| --- | --- |
| Follow the permission store's links (built first) | They join ids, which are used again. That store also shortens paths, and has no link for most sections that are cut out |
| Replay those links in order | Traces may arrive late, so that store's order isn't the version store's |
| **The version store's result names the versions that a write retracted and linked, and that is the trace** | A load that moves text makes a second write too |

| for knowing a repeat | against |
| --- | --- |
| Any retraction of the id (built first) | One stood for all |
| Count them | The operator may have retracted other text |
| **The same version, or the same 32-bit checksum of its digest or its marks** | If a plain put's marks weren't ready within 100 ms, an honest repeat isn't known, and new text is held back |

Counting decides only whether what has been put since with `reinstate` stays served.

| for traces that the permission store can't take | against |
| --- | --- |
| Keep them in memory (built first) | No bound, and a stop lost them unnoticed |
| Keep them in a file, with the time of its last loss (built second) | An older disk vouched for traces that it never had |
| Confirm the file by a record elsewhere | It is written just when the permission store is down, and the version store's record is lost with the purge |
| **Keep up to 32 MiB in the gateway's file `traces`, and doubt every gateway that has restarted** | A sync for each such write. Most losses come with restarts, and then renamed files whose content was erased are retracted |

| for a file that gave a part to retracted text | against |
| --- | --- |
| Withdraw it | No record would have the part's marks, so it could return under any name |
| **Retract it, as a renamed file's old id is** | A trace doesn't say which part moved, so its other text needs `reinstate` |

Stored traces are set and deleted in one write, so they are only in the history, and end with `history_keep`.

| with a shard down | against |
| --- | --- |
| Refuse to release | One shard would keep the whole cluster from serving |
| **Release, erase nothing, refuse puts over content that can't be found, and fail `status` until a second release** | What was put during the hold is served until then |

| for content that the index has lost | against |
| --- | --- |
| Make a new version | It changes the store's rule for `source_version`, and leaves a held version lost |
| **Stage it again under its content id** | The request must be that very version. It must not happen before a loss is checked, or it would hide the trace |

A majority of a shard's voters was first taken to have all of its content. One with a new disk and one that lagged have none, and giving
up a kept version erases it, so the check now ends only when every index node answers. With a majority it still holds what it finds, and
retracts what has been written during the hold, which would otherwise be served.

The gap is recorded by `release`, not by the fork. The fork would have to read the history for the last surviving change, and
a replica that is still copying its history would answer otherwise.

**Not done.** A file that was renamed and then retracted is retracted under the id that the loss left it at, so another file that has
taken that name needs `reinstate`. Only that record has the sketch by which the text is known under a third name.
Traces that arrive after the last `release` are not acted on.
A purge whose trace is lost too is not found if a voter that missed it still has the content.
No command lifts only a retraction that `release` has made: `reinstate` also ends the earlier ones of the text that it brings.
If a store takes writes after it has gone back and before any witness tells it so, the gap is taken to begin after
those, and earlier moves are not copied again. If every staged copy is lost before a put commits and its gateway then dies, the
document has no content until the put is repeated. That takes more than the one lost disk that promise 6 allows, and `status` reports it.
