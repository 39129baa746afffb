# Connecting a share

The copy is now only a cache, and gates follow no file: see [the server says which file is which](the-server-says-which-file-is-which.md).

With a script that exported a share's access lists and then imported its files, a private folder that appeared between the two steps was served. `picket connect` has to be held to
its source instead (promise 12), by the writes that exist. [Naming a source's principals](naming-a-sources-principals.md) has the rows. This entry has the rest.

## How files reach the cluster

| option | for | against |
| --- | --- | --- |
| Put each file directly | No disk | Loses all of promise 9 that the importer keeps: retractions and holds that follow moved text |
| Give the importer a remote file system | No disk | It reads each file twice, and fails if any file changes while it runs, as one always does on a live share. A new binary reads everything again |
| **Import a local copy, by path** | The importer is unchanged. A rename at the server is a rename in the copy, so its inodes tell the same file and folder | Disk as large as the readable files, in plain text. A purge's receipt says so |

Only the last was built. The copy's records name inodes and no paths, so a kill between two renames needs no log.

## How rules are said

The obvious way is `viewer`, `blocked` and `inherit false`, as in Windows. Reading the store showed two faults before any code was written.
A moved file takes its restrictions to its new id, where they count as a person's, so a file that leaves a private folder would stay private, and nothing tells whose `inherit false` it is.
And a person's grant would open a file further than its server does.

So the source has one viewer, at its top, and all else is `requires` or `blocked`, of groups that it has named by the hash of their members. That gave four things at once:

- Rules change in any order and any number of writes, as long as new ones go up first. There are no temporary walls.
- The source knows a copy of its own gate by the name, and takes it down. It revokes no viewer, so it makes no pin and no departure, and whoever is let in again is in.
- A folder gets the gates that all files below it have. 100,000 files in 5,050 folders, with 500 private claims and 1,000 denies, took about 3,500 rows.
- A file is shut by a gate that nobody passes. That is how a missing, locked or damaged file is closed at once, and deleted later or never.

The groups of rules that are no longer in use are not removed, since a copy of a gate may have gone to another root's document, where an emptied group would open a wall.

## Text and rules

A listing gives a file's stamp, and a later call its descriptor. Between the two, somebody may clean the file and open it, and the old text would get the new readers. So a gate comes down only if
two walks both do without it, and both have seen the stamp of the copy. The same second walk comes after the bytes. The importer keeps a damaged file's last text, which would be
the same leak, so such a file is shut.

## What the real server taught

Every user opened every file after each seeded night. A model of the access check had agreed on 50,000 descriptors, and found none of these.

| seen | cause | now |
| --- | --- | --- |
| Served a user whom Samba refused | She was denied only writing. By default Samba also keeps a Unix list, in which her entry takes the place of the group's | Without `--windows`, whoever is named without the right is left out, and listed |
| The same, for an ordinary inherited descriptor | Its folder had a deny after an allow. Samba stores such a descriptor, and keeps the Unix list from before | Without `--windows` such a file or folder is shut, and listed |
| Kept out a user who had left a denied group, unlisted | The wall had moved with its file and become a person's, so the leaver kept a copy | After an import the source takes its walls back, in one write with their removal. What is kept in between is listed |
| 189 of 100,000 files "changed while they were read" | The identity was number and birth. For a file made on its disk, Samba takes the earliest of three times as the birth, and our read moved it | The number, with either the birth or the size and date |
| A wrong password didn't end the loop | Samba answers `STATUS_NOT_FOUND` | It counts as a refused login |
| A person's wall didn't follow a file | In one night it was moved, saved by rename, and its path refilled. In a root by path only retractions and holds follow sentences | Unchanged, and in the reference |

A wrong guess: that traversal would be the only difference between Samba and Windows. The first run on a share that goes by descriptors alone passed, and the first on Samba's default failed in its first night.
No answer of a server tells which it is, so the default is the narrower. Still unseen by any client are `valid users` in `smb.conf`, and a Unix list that has drifted from its descriptor.
Nothing here has run against Windows itself.

## What counts as read

A second reading found these, each with a story that failed against Samba.

| seen | now |
| --- | --- |
| A share whose top folder or own rules were narrowed to one person, and so refused the connector, failed each pass and served everybody for a day | A server that answers with a refusal shuts all. One that is down, lacks the share or refuses the login says nothing of the files, and the lease decides |
| After one failed walk, later ones that broke off wrote none of the denies that they had seen, and none wrote a refusal | Both are written on the way |
| A half-mounted share renewed its lease, so no alert told of it | It doesn't, nor does a folder whose listing broke off. A folder that refuses does: otherwise one private folder would close the share |
| A purged file stayed in the copy, and only the command line said so, and only for the default folder | The gateway's receipt names the connector, and the next pass empties the file |

Deleting a purged file from the copy would make it a missing file, whose retraction goes to its new neighbours. So it is emptied, and keeps its inode and date. If it moves or changes it is fetched again,
for one import. A file with only some chunks retracted stays whole, since the importer may need to read it. A receipt can't confirm the erasure, because the cluster never hears of it.

Thirty descriptors with generic rights, owners' rights, partial masks and well-known SIDs opened nothing that Samba refused, and all that they closed beyond it was listed.

## Speed

The server, the connector and a cluster of four nodes shared four cores of a busy machine. The times are in [the reference](../docs/reference/connect.md#figures).

**The walk is the bound.** The library has no change notification, and no way to send another request, so every pass asks for every descriptor. That is three requests for a file, sent many to a packet over eight connections.
Samba spends about 0.24 ms of CPU on them, so 100,000 files need 6 s of these four cores. A walk took 10 to 11 s. Samba's time of change doesn't move with a descriptor, so no file can be skipped by its stamp.

| change | gain by itself |
| --- | --- |
| Remember a digest of the copy, the options and the cluster's records, and skip an import that could change nothing | An unchanged `--once` pass: 21.7 to 23.1 s before, and 13.2 to 16.5 s after |
| Write a file's new gates during the walk, and a large folder's after each 1,000 files | The worst case is one walk and one pause, and not two walks and a pause. Only the later form was timed |
| Walk again while files are read and imported | A deny doesn't wait out a first pass. Those walks take much of the four cores, and so lengthen it |

A deny within 5 s needs change notification, which means a change to the library or a second one. That would also spare the server, which a running connector keeps busy for two thirds of the time.
Next in line is the import: any edit costs a second walk. Taking moved walls back costs a listing of all the cluster's permissions, which at first followed every edit, with no walk beside it.
Now walks go on during it, and without a move it gets a twentieth of the time. The import lists them too, for its folders' rows, with walks beside it. So beside millions of documents an edit waits minutes, and a deny doesn't. Neither was timed there.

Do gates slow a search? The same 100,000 documents were loaded with `viewer` and `inherit false`, and with `requires`, and searched in turn: three rounds, two users, medians of 60.

| search | viewers | gates |
| --- | --- | --- |
| a rare word | 1.8 to 4.0 ms | 1.5 to 3.8 ms |
| by vector | 1.9 to 3.6 ms | 2.8 to 4.0 ms |
| hybrid, with words that every document has | 40 to 47 ms | 39 to 50 ms |

By vector the gates were slower in five of six pairs, by up to 1.2 ms. That was with 500 private folders, and has not been tried with a million.
