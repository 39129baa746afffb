# A write in the restored cluster is not the later one

## The problem

A late catch-up compared three states of each record: the backup's, the restored cluster's and the old cluster's last. Whatever the old cluster had as in the backup was no news.
But the manual has an operator run the latest loads before a release, and those are whichever exports have survived. A row that came and went in the gap is as in the backup,
so a stale load's grant outlived a catch-up that reported no gap.

SCIM had the same fault in another form. Its records go by id and the facts by name, so a rename in either cluster hid the other's removals.

## Options for feeds

| option | why not |
| --- | --- |
| Close whatever differs | Every grant made since the restore would go, by hand or by tonight's export. An honest late catch-up would shut out everybody who has joined |
| Have the release wait for a source whose later file the old cluster saw | That file may be lost with the site, and a released cluster can't wait. It does nothing for an application, which has no files |
| Go by the files' dates | A copy or a pipe has today's date. The merged note then called the stale file current, and the true one replaced |
| Go by the old store's history alone | A file that the old cluster never loaded has left nothing there, and is stale all the same |

We use the last two together. A fact that clients have changed here is contested if the old store's history has a write to it, or if its source's last file here is earlier than the old cluster's,
by content first and then by date. Only a later whole file keeps it. A contested fact is then news like any other, so there is no new kind of line.
An archive says nothing of the keys that the old cluster left alone, so those are read only when a source is outdated.

The cost: a grant that a person or an application makes again after the restore is revoked if it came and went in the gap. It is a line of the list, which can be deleted.
A catch-up from disks reads the old permission store's history since the backup, if clients have changed any fact here.

## The directory's twin

The judge is a third cluster that has lost nothing, and gets every request that either of the others has acknowledged. That needs no model of SCIM, and ran 1,100 histories in 45 s on three cores.
With the three reported faults mended, it still failed in three ways:

| histories | what |
| --- | --- |
| 1 of 160 | A rename turned a membership that the catch-up had added for its walls into a grant |
| 1 of 470 | A group's deletion never ended |
| 10 of 1,200 | A name that only the old cluster had given stayed open, when the record stayed ours |

Merging two versions of a user's record was considered for the last. It would need rules for every attribute, and the directory knows better. So the record stays, and the other name is closed as an old name is,
until the directory gives it again.

## What stays refused

The directory's own key gets 503 on hold. Letting it close things only was considered. But its revocation may be in the gap, Entra reads a user before it changes her, and any
client's write ends the chance of an exact catch-up, which a directory that follows a DNS name would do unasked. The manual has the operator give it the admin key for that one run.
