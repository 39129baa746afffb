# The server says which file is which

**The problem.** Some twenty faults of `picket connect` had one cause. It imported a local copy as a root by path, so the cluster knew a file by the copy's inode, and no wall followed a sentence.
Whatever parted the copy from the server shed a wall or swapped a text: a save by rename, a move during a walk, a lost or restored state, a second share. This replaces
[how files reach the cluster](connecting-a-share.md#how-files-reach-the-cluster).

| option | why, or why not |
| --- | --- |
| Mend each case in the copy's renames | The state would still be the only record, and is in no backup |
| New records of identities in the stores | They would need a format, a backup, a catch-up and a migration. A document's `file_identity` and the register have all that |
| **Tell the import what the server has** | It looked at the disk in few places. The copy then needs no renames, which were most of its code |

Only the last was built.

- **Identity** is the file id with the birth. The id alone is unsafe: ext4 gives the inode that one save frees to the next. The birth alone moves on Samba, for what was made on its disk. So for a folder the id proposes a move, and a file bears it out.
- **Two walks decide.** A file that only one has is shut, and its document left alone.
- **Another share is another host.** Its root is recorded with a host that no machine has, so the rules for unchecked files apply. Waiting for that share's next pass was the first plan. It needs a protocol between connectors, and a dead one would block the other. A question costs a wall on a true copy instead, listed.
- **Gates follow nothing,** from protocol 9. Before that they follow as they did, and a share takes down its own. Those that a question has brought from another share go when it is answered.
- **Links** can't be told from their targets, so both get the rules of both. A link from a private folder therefore narrows a public file, listed.
- **An upgrade** reads the old state only to translate identities. Its bytes may have been swapped, so all are read again. A cluster that 0.4.0 had filled was taken over with the same texts, versions and readers, before and after `finalize`, and without the state.

## Costs

A renamed folder's files are read again, and so is each file whose rules change, which is all of them if the share's own do. An edited file is served to nobody until the pass has ended.
Without `--windows`, hidden folders are walked too.

`BenchmarkALargeShare`, with 100,000 files in 5,000 folders, once each, on four cores of a very busy machine:

| | 0.4.0 | now |
| --- | --- | --- |
| the first pass | 138 s | 130 s |
| an unchanged pass, which reads no file | 11 to 15 s | 13 to 17 s |
| a pass after one edit | 25 s | 42 s |
| a pass after a folder of 2,000 files is renamed | 29 s | 53 s |
| from a deny to its effect, six times | 6 to 13 s | 3 to 12 s |

The slower passes weren't profiled. Each walk now ends with a look at the cluster, and a pass waits for a walk that is under way where it used to cancel it.

## Still open

- Two shares that overlap don't pass on what people later put on one of a file's ids.
- With a lost state and a dead directory at once, an edited file keeps its old text until the directory is back, or its lease ends.
- A file of a kind without a reader has no identity in the cluster, so a wall on it stays behind if it is renamed to one with a reader.
