# The caps on feeds of permissions, and on SCIM

Each of these could once let a restriction be missed.

| cap | past it, today | verdict |
| --- | --- | --- |
| `mostFiles` 8 | Gone. Ends are kept up to 96 KiB, and while one is missing every sync is in doubt | Closes. `TestNoCutOfAnyFileEndsAPin` |
| `mostLostTails` 32 | Every sync is in doubt for 30 days, or until `--complete`. What that holds back is listed | Closes |
| ends by file name | They are matched by rows. A name only excuses a file that was left out of the command | Closes. `TestFilesWithDatesInTheirNamesAreCheckedForCuts` |
| two lost rows | One counts where the source would give up a pin, a parent or a shared restriction by it | Closes. `TestNoCutOfAnyFileEndsAPin` |
| `leastCutNames` 6, `mostLostAtTheEnd` 10 | A smaller cut is applied, in doubt. Its missing grants end, and its missing restrictions stay | Closes for every row that was ever loaded. A *new* wall that is cut off at a line end is missed until the next file: those are the bytes of an honest file, so nothing can tell |
| `Memory` 30 days, `wrongClock` 1 h | Older content is the source's word; `--as-of` overrules a date in the future | Kept: promise 9 says so, and the second takes an operator |
| `mostReplaced` 20,000, permissions | Every file is stale, and the load says why | Closes |
| `mostReplaced` 20,000, folders | Old copies are stale only by their dates | Opens, and the import now warns. Closing would refuse every changed file for 30 days after one large edit. A catch-up that merges two histories past the cap doesn't warn |
| `mostOutlines` 256 | Gone. Once their room is used up, any file that lacks the last one's end is stale | Closes |
| `exactRows` 16 | A cut between two checkpoints is known only if the file also lacks the last sync's end | Opens, narrowly: it takes an old file, dated anew, cut in its middle, that has the current last row. Dropping that condition would refuse honest files that only share a beginning. A digest for each row outgrows the note |
| one similar name in SCIM | Gone. Every spelling is linked. If the gateway can't list names, a deactivation goes by those linked already, and anything else fails | Closes, but for a spelling that differs in spaces and is first used while the gateway has no mirror or after the deactivation |
| `maxUserBody` 64 KiB | Gone. A body may have 16 MiB, and a deactivation is applied even if its attributes are too large | Loud |
| `mostLostToDamage` 10 | [Nothing is written](bad-rows.md) | Loud |
| `MostPastWrites` 10,000 | [Files replaced under 0.1.1](bugs/export-replaced-before-upgrade-regrants.md) before those go by their dates | Opens, and the load warns |
