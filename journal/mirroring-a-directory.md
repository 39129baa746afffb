# Mirroring a directory

A share's rules name SIDs, so somebody must say who is in each, and keep saying it. The rows are in [naming a source's principals](naming-a-sources-principals.md).
This entry is about reading and writing them. The rule was to use only the writes that exist.

## The order of writes

"Closings first" has no plain meaning for a membership. Removing one ends grants, but also ends denies; adding one does the reverse.

| option | what is wrong with it |
| --- | --- |
| Removals, then additions | Somebody who moves between two denied groups is in neither for a while, or for good if the connector is killed |
| One atomic write | Holds 10,000 changes. A first pass has 366,000 |
| `sync`'s temporary walls | They must be taken down again, and bring the files' history with them: a directory that returns to an earlier state would be stale |
| **Walls-only first** | Each change takes two writes |

Every row that begins or ends is first made walls-only, which can only close. Then those that end are removed and those that begin are made full, and every state on that way
is within the new one. There is nothing to clean up, and no state of the connector's own. `TestAPassMayBeKilledAtAnyWrite` checks every state between two writes, and fails without the first step.

The same step mends a leak that I found only by thinking through revocations. A person revokes a membership that the directory still has. The share then denies that group a file.
The server refuses the user, and Picket, which has them in no such group, would not. So a row that is held back stays walls-only, and [the store sees to that at once](a-revoked-member-is-still-denied.md).

An export forgets whose each row is, so in the cluster that imports it a leaver's row would be another source's, and stay. Hence the directory ends the grants of any row in its groups that it lacks, whoever has it.

## Renames

The first design said that a rename changes one row. It does, but people's walls and suspensions name the user, so the new name had the groups and none of those.
SCIM has the store carry them, by a call that the public API refuses for users. So the connector copies them, as a person's, before the name gets its groups.

It has to know the old name after a kill, a restore, or a month in which the account was disabled. A file of its own would be lost with its host, and a source's note has a megabyte, where 45,000 names and SIDs
need more. So each name is a membership between two groups that nobody is in. Those cost a row each, and a search nothing. They also tell when a name has gone to another account.

What is restricted under the old name later doesn't follow, as it would under SCIM. That needs a rule in the store.

## What a reading can miss

- **Members by DN** can be parted from their entries by a rename between two pages. With extended DNs each member comes with its SID.
- **Ranges go by position** (MS-ADTS 3.1.1.3.1.3.3), so a removal between two ranges skips a member who hasn't changed. Each range repeats the last one's end, and a mismatch fails the pass.
  Samba doesn't cut a long attribute by itself, so only a scripted server tests this. Nothing here has met a Windows controller.
- **The library's paging** takes a page without its control for the last. Ours fails.
- **A base below the domain** would hide groups that a file denies. So the whole domain is read, and the base only chooses the accounts.
- **A hidden group** shows only in its members' `memberOf`. Reading both ends doubles the links that cross the network, and is the only way that its deny holds.
- **A wrong guess:** distribution lists are in no token. The seeded nights, which ask Samba for each account's `tokenGroups`, found one that was: a primary group that had been turned into a list. Its deny had failed open.

A guard against large losses first refused the whole pass, as `sync` does. But then a real wave of leavers would keep their access until an operator came. Now the closing step runs, and only the opening waits.

## Speed

[The reference](../docs/reference/connect.md#figures) has the figures. Of a full pass's 20 s, Samba takes about 12 to answer, at 0.25 ms an entry; listing and comparing the cluster's 411,000 rows takes 4; and the rest is joining.

| change | gain |
| --- | --- |
| Skip the reading if the controller's `highestCommittedUSN` is the same | An unchanged pass no longer waits 12 s for the server. With the next row, it takes 3 ms of CPU in place of 9 s |
| Keep the cluster's rows between passes, and check only the lease's note | 4 s a pass here. The listing has every permission, so by proportion 11 million documents would take minutes |
| Drop the library's second copy of each value | A first pass's peak fell from 1,080 to 460 MB. Later ones reach 800, since two readings are held |

During a listing the connector goes on reading the directory and writing closings, so a large cluster delays only openings.

Making the domain through Samba's own modules slowed quadratically (9 s for 2,000 accounts, 90 s for 6,000). For the figures, copies of one account and one group were written straight into its database.

**What stands in the way.** A busy controller's count moves with logons, so there most passes read everything, and a lost membership takes up to two readings to bite. Asking only for entries with a higher `uSNChanged`
would miss deletions, since an ordinary account can't list those. DirSync is the likely answer, and needs a Windows controller to try its rights on. A listing of memberships alone would need a field in the API.

## Ages

Gateways already mirror every source's note, so `status` and the metrics read ages from memory, with no new call or record. A load of documents alone leaves its history in the version store, which has the files'
dates and not the run's, so it has no age. A lapsed source is a warning and not a fault, or it would stop a rolling restart.
