# Which documents a sync may withdraw

The roster stands. What this says of stale and overlapping exports is outdated: see [One gate for every change by a feed](one-gate-for-feeds.md).

**Problem.** A row that was deleted from a table stayed searchable after the next full export. No record says which feed a document came from, so nothing could tell what was missing.

| option | why not |
| --- | --- |
| A source in each record | A new rule in the store, and nothing known of what is stored already |
| A key of metadata, and `ListDocuments` with a filter | Reads every document, needs `admin`, and replaces all of them once |
| A prefix of ids | Sources that share one would withdraw each other's |
| A list in the importer's cache | That is disposable, and a restore doesn't take it back |
| **A roster in pages beside the source's history** | Chosen. It is in backups, and written with `SaveRoots` |

An id enters before its put, and leaves after its withdrawal, so a killed sync loses sight of none. `import --source NAME` appends the ids that it brings into service, and finds the last page by doubling,
so its cost doesn't grow with the roster. The default source's imports don't, or one sync without `--source` would withdraw everybody's documents.

A missing row is withdrawn, and not retracted: an export that was cut short must be undone by the next whole one, without `--reinstate`.

The guards are those for rules, but for two. A last line without its end is no sign, since half a line of JSON doesn't parse. And staleness goes by date alone: a table that gains a row and loses it has the very rows of an export that was replaced.
So an old export that is piped in counts as new.

**Wrong guess.** A confined key could write its roster once the gateway knew the name. But its reads of any other history come back empty, so each write conflicted, for ever. Now the page is let through, and a conflict without a change is an error.

**What stands in the way.** If two syncs of one source overlap, and the older puts a row that the newer has struck off and is then killed, that row is on no roster. The older enrols its ids again when it ends, which covers all but the kill.
A sync sends every row, and holds every id in memory. It was run on tables of up to 1,200 rows, and not timed.

## Rows that never came back

A review piped in 60 rows with a `source_version`, then 55 of them, then all again. The last sync said "5 outdated", exited with 0, and served 55, as it would have for ever. No test had numbered its rows.

Loading any withdrawn document at its stored number would have been one line. But a catch-up withdraws replaced text, and leaves the number one below the lost version's, so that very text would have come back.
So the withdrawal says `may_return`, and the store takes the number one back, as it does for a released question. A line without text still keeps out every version before its own.
Before `finalize` no store knows that field, so a sync that would withdraw a numbered row is refused.

An id that a move had left, and that served again, was wrong both ways. It was never withdrawn while the export repeated the move, since the move was to see to it. And a withdrawal counted as its deletion, which ends it.
