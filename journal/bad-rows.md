# What does a sync do with a row that it can't read?

| option | why not, or why |
| --- | --- |
| Refuse the file | The night's leavers keep their access |
| Leave the row out, and load the rest | It may be the wall that a new grant needs |
| Apply only the rows that restrict | Most leavers are rows that are missing |
| Keep every rule that the row could have been | `group:staff,member,` could be any leaver's |
| **Grant nothing, remove what is missing, and keep a rule whose object and subject the bad row has** | Chosen. A new column, or a misspelt relation, removes nobody |

The guards against cut files apply as to any file. A bad last row with no line end counts as a cut if the last file's end is gone too.
Where bad rows and removals are both many, nothing is written, whatever `--max-removals` says.

A sync that closes something is noted, so that yesterday's file can't undo it. One that has nothing to close is not, or the mended file would be stale.

Nor is one that lacks only the rules that its bad rows are garbled copies of (`bugs/mended-export-is-stale.md`).

`import` at first wrote nothing, since it removes nobody. But its rows suspend and wall people too, so it applies those. It loads no document, which may depend on the row.
It does withdraw the files that have left their places, and brings expiries forward, on the same path as beside a misspelt name.

The rule is tested against a twin: nobody keeps access that the same run without the bad row would have ended. Predicting which rows
the store will hold back would not do, since a pin that this source has never met isn't listed. So only stored grants count for a move.
