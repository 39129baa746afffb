# Leads that testers of 0.4.1 had no time for

Models tested release 0.4.0, and then each fix. What they could repeat is mended, or in [the known issues](../KNOWN_ISSUES.md). These have no script. *Read* means that it was only read in the code.

## Stores and load

- Under a flood with elections and one replica of 0.4.0, 115 of 320 revocations were `unavailable`, against none with new replicas alone. The faults differed.
- A bulk flood whose callers wait 1 s gave revocations a p99 of about 6 s, once, while its driver stalled.
- One retraction in a document of 100,000 chunks makes filtered searches take 6 s. Holds on a hot document are refused over half of the time.
- Retracting 10,000 documents with long lists of metadata passes the limit of 128 MiB.
- Read: `Clocks.Hear` keeps a dead replica's wrong clock. `write.commit` dates a command by the real clock, which `--clock-offset` doesn't shift.
- One large removal from a group took 29 s under overload. Renaming a group still copies every wall against it.
- Read: after over 32 routes are joined, postponing an end may open too much. A group's kept membership opens more than copies of its walls would, once a person lifts the group's wall.
- Late refusals of puts share one limiter, so one key's flood may delay another's by 4 s. A storm of paced verdicts may erase retracted first chunks late.
- Index nodes hold all frozen records, and hear of every change of a membership. That is unmeasured at full size.
- A quarter of the simulation's seeds now move documents without `lift`, and so have no walls on folders. Moves should get seeds of their own.

## Feeds and moves

- Between a move that has failed and its text, a retraction of chunks by the old id is refused, and the retry serves the chunk.
- Permissions synced as A, A with a temp, A, and a fresh copy of the second, readmit the temp.
- An export that is cut inside newly appended rows isn't seen as cut, so a wall on the cut name applies.
- Read: a catch-up doesn't bring the dates of lines that changed nothing.
- One NULL text refuses a whole Parquet sync, with its deletions.
- A sync's second reading of its roster isn't held to the cap on removals.
- No test shows the audit of an old id that another document has taken.

## Recovery

- While the old cluster still wrote, a release that had repeated notes withdrew an unrelated document, and said so. Its repeats probably count as a client's writes.
- `restore --to` drops later keys without a word.
- Once an earlier archive's credentials end, `audit who` can't read its trail.
- On hold, the directory's own key is refused, and `key revoke` can't find a key that the release then brings in. Retracting 9,990 known ids and one unknown took 183 s.
- A gateway that starts during an election once put a healthy store on hold. Only a script has shown that mended.

## Shares and files

- On 100,000 files, a pass after one edit went from 25 to 42 s, and after a folder's rename from 29 to 53 s. Neither was profiled.
- An empty walled folder that is renamed during the upgrade loses its wall. A reused inode of a folder walls an unrelated one.
- A workbook loses a header row that it shares with retracted ones, though another file serves it.
- A base 64 body that is cut exactly between groups is served with no warning.
- A locked file whose every sentence changes can shed its wall or expiry. A directory's `--once` may never end under steady joins.
- `tokenGroups` was timed with 4,500 accounts, and not with 45,000.
- `smb/open.go` calls an inner function of its library by `go:linkname`, so a test pins that version.

## Index nodes

- Read: `blobstore.rewrite` passes over a damaged blob that should be blanked, and `words.drop` only logs a failed removal. `picket status` tells of neither.
- Read: `latecomers.check` might refuse the repair of a live document that is among a purge's copies.
