# A suspect that can't be loaded yet keeps its suspicion in the register

A new file is suspected of replacing a restricted one by its folder alone only in the import in which that one vanishes. Two scripts
showed what happens if the new file can't be put in that import. An empty one was forgotten, and served the next night with no
question. One that waited for an answer kept the vanished files' cuts undated, so every later file in the folder waited too.

Both are one question: where is the pair remembered?

| option | why not |
| --- | --- |
| Leave the cut undated for an empty file too | A file may stay empty for good, and every new neighbour would be held for as long |
| The cut names the files that wait for it | A new field in the version store's records, behind a protocol, that must follow renames |
| Link at once, and add the giver to the entry's `Origins` | Asks about every photograph that comes as a restricted file goes. `Origins` passes no walls and makes no file wait |
| **The new file's entry names the missing ones, in `Replaces`** | Chosen. It needs no change to a store, and an entry is void once its file has a version |

The link is made when the file has text, with the restrictions of that day, and is a question like any other. It doesn't ask whether
the giver has been answered for: an answer of "keep" is just when the file must still get everything. A released pair stays unlinked
as always. The cuts are dated after the register is saved, so an import that stops earlier suspects the file again.

A waiting file has text, so an ordinary entry would make it no new file to the rules for scans, and it would lose their links. Its entry is marked
`OnlyReplaces`, and those rules don't see it.

If such a file leaves, its suspicion goes along every link, and to that import's new files with its name or folder. It goes no further
in later imports, or a busy folder would again never be free.

An importer of 0.3.1 doesn't know the field. It would load a file that this release has left waiting, so upgrade the command with the cluster.
