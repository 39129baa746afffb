# A lift by name gave unfiled text to another document's folder

- **Found by** a follow-up of known gaps, which a model ran. See [lifting a merge's host](lift-of-merged-host-placed-by-hand-gives-other-folder.md).
- **It showed** when a feed merged legal's document and a private one in no folder under a new id. `picket lift doc:NAME` let legal read both.
  A merge under the private one's own id doesn't show it.
- **Cause.** Only legal's folder was listed for the new id, and a lift by name was refused only for two folders.
- **Fix.** The store marks a guessed folder as `partial` if any of several old ids lay elsewhere or in no folder. The mark follows renames, and a lift by name is refused.
- **Test.** `TestALiftByNameGivesAFolderOnlyTextThatLayInIt`.
- **Cost.** Such a document takes the whole row to lift, even if the other old id has only lost its rows.
