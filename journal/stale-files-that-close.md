# What a stale file closes stays closed to older files

**The problem.** Monday's export lacks a deputy, Tuesday's has him, and Wednesday's lacks him again. Wednesday's has the rows of a replaced file, so it is stale:
its removal is applied, and it replaces nothing. Tuesday's stayed current, and a rerun of it granted the deputy again, with exit 0. A model's check found that.
Any temporary grant in a quiet feed is enough.

The same bytes and dates come from an old file that was copied on Wednesday, after which Tuesday's *should* put back what that removed. Picket can't tell, so it closes.

| option | why not |
| --- | --- |
| Let the stale load raise the source's newest date, and end the current files | `--as-of` with Wednesday's true date, which lies before its modification time, would no longer count as later. And after one replayed file, every honest unchanged export would be stale for 30 days |
| Pin what a stale load removes | Thursday's honest export would be held back, for a person to lift |
| Store the rows that it closed, and refuse only those | Unbounded in a note, for a finer answer that nobody needs: a file that brings nothing new passes already |
| **Keep the date and digests of a partial load that closed something** | Chosen |

These were compared on paper. A file dated before that load is stale, unless it was part of it or brings nothing new. Even then it ends no pin. A later export with Tuesday's rows is the source's word, as before.
The mark ends with the first full load of a later date. It is an optional field of the note, which 0.2.0 would only drop.

The first version wanted a later date, and so missed two exports with one date, as `--as-of DAY` gives them: the morning's file granted again what noon's had removed.
Now a file of the same date is outdated too, if it was loaded before. A new one of that date is the source's word.

**Cost.** After a replayed old file with a new date, the current file needs `--as-of now`, or the next night's export.
Feeds of documents don't have the fault: they are stale only by date.

## A column that ends a grant

An `expires_at` column was refused with the advice to ignore it, and ignoring it made a grant of 2020 permanent.
Dropping the rows that have ended would still leave future ends unkept, unless a sync happened to follow each. A warning fixes no leak.
So a row that opens access and has such a cell is a bad row, whatever is ignored. Unless its day is plainly still to come, a sync also removes the stored rule.

At first the heading alone decided, since `created_at` holds the same dates and is rightly ignored. That failed open: `gültig_bis`, `exp` and `leaving` were
passed over, and so was every column of a Parquet file, where an ignored `valid_until` served a document for good.

| option | why not |
| --- | --- |
| More headings, in more languages | It fails open for the next one |
| Refuse every ignored date | Nearly every export has a `created_at`, so nearly every user would pass the override by habit |
| **A date may be an end, unless its heading is one for a past event, or the operator writes `NAME=no-end`** | Chosen. A heading that the list lacks now costs a refusal, not a leak |

A date that is still to come is in doubt under any heading, since `valid_from` would grant early. A row that is merely in doubt keeps its stored rule, and the load grants nothing
and fails: removing it would revoke a whole feed for an `erstellt_am`. English words that negate a row, such as `revoked`, count as an end that has come.
That is still a list. A column headed `until` is now [loaded](limits-on-grants.md).

A date within prose, and a spreadsheet's count of days, still passed. One rule could replace every pattern: any cell with a digit may be an end. I rejected it without
building it. It would refuse every ignored count, score and id, and the durations that 0.2.0's upgrade notes say to ignore, so the override would again be a habit. And
"until Friday" would pass even so. Instead the date's pattern is looked for anywhere in a cell, where no heading excuses it, and five digits from 30000 to 69999 are a date.
A Parquet text of over 64 bytes is exempt, since summaries are full of dates. `TestOtherValuesArePassedOver` had such a sentence, which
`TestADateInProseMayBeAnEndWhateverTheHeading` now refuses. An end without a year is now refused too, but only in English words such as "until": `TestAnIgnoredNoteMayNotEndAGrantInWords`.

More than ten rows that had ended were also taken for a damaged export, so that none was removed. They no longer count as unreadable.
