# Keeping the times of retention in the stores

## The problem

A leader stamped each log entry with its own host's `history_keep`. One host had `5s` for `2160h`, came to lead in a rolling restart, and
every replica deleted the store's whole history. The audit trails are pruned by that history, so they went too.

| setting | what one host's wrong value did | now |
| --- | --- | --- |
| `history_keep` | Deleted history and trails everywhere. A gateway also forgot old anchors by it | The stores' record |
| `keep_superseded` | That gateway dropped every kept version, and kept none of those that it replaced. A backup understated it | The version store's record |
| `staging_epoch` | Puts that outlast it are refused and staged again | Unchanged: nothing acknowledged is lost |
| `log_keep` | More transfers of state | Unchanged |

A gateway still paces its trail's files and its index of history by its own file, which deletes nothing.

## Options

| option | why not |
| --- | --- |
| Refuse to start with a file that differs from the peers' | Nobody could change a setting by a rolling restart, and the majority may be the wrong side |
| The first leader records its value | In an upgrade there is history and no record, and the host with the typo may lead first |
| The longest value that any host has ever offered | A host with an old file would undo every shortening |
| **The longest offered since the latest command** | Chosen |

`picket settings` numbers each change, in the record and in `cluster.json`, and a file with a lower number is ignored. Editing the file still lengthens a time,
as the manual of 0.2.0 said; ignoring that edit would delete what the operator meant to keep. The first record is the longest that the gateway and a
majority of the store's replicas ask for, and until it exists nothing is dropped. Entries of protocol 4 keep their effect.

The price is that a typo can keep too much, until a command shortens it. `status` warns on every gateway whose file then says less.

A second check set `keep_superseded` to a century, and the next sweep deleted every kept version. The start of that period is before 1970, and its number of minutes
wrapped around to the far future. 0.2.0 does the same with any time over 57 years. Earlier times now count as the first minute.

By reading, `picket settings` could also write the first record, from the operator's file alone, and so outrank a longer time in the hosts' files. It now waits for a gateway's.

`TestKeptSinceClaimsWhatIsKeptAndNoMore` now uses entries of protocol 4. `TestOnlyTheStoresRecordDropsHistory` holds the new ones to the same results.
