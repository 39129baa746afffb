# An export's rows keep their sources

**Problem.** The load of an export owned all its rows. So a member whom their feed later dropped stayed in the new cluster's group, a feed's move was
held back in the old folder, and a feed that had loaded the export could lift a person's wall. Seed 642 of [the leavers' twin](an-export-keeps-leavers-out.md) showed the first.

**The rule.** An export, loaded elsewhere, opens no more than its origin does, then or after the same later writes.

| option | why not |
| --- | --- |
| Write each row as its feed | A later export could then not end what an earlier one brought, and a confined key would write for other sources |
| Give the row to its feed and to the load | Each keeps it alive when the other drops it |
| Let any feed's silence end an exported row | The first sync would empty the cluster |
| **The feed owns it, and the fact notes the load that spoke for it: `hr@moved`** | Built |

The note is taken off when a slot is read, so every rule of the store sees the origin's sources, and none was changed. Only `decideAmongRelays` reads it: to its load
such a row is its own. Once the feed sends the row itself, the note goes. The file gains one column, `exported_from`, and a grant whose cell may be cut off is left out.

Two kinds of rows are exported as a person's. One is a wall that a leaver kept. The other is the level of a document or folder, since lower ones may lie beneath it that no listing has:
an authoritative feed would otherwise lower it further than in the origin.

**The `_held_for` rows stay.** I had hoped that the column would replace them. It says who has a row, and they say who is refused one, often where there is no row.

**What a second twin found.** It writes viewers, members, parents, levels and walls from two feeds and by hand. Its seed 35 showed that a parent which a person had
removed was exported only while some feed had a row for it, so the first feed to place the thing got through. It is now always exported. By reading I found that a parent's pin
against one feed was lost too, which is now `parent_held_for:SOURCE`.

**Narrow stories found more.** With one row written 30 times, 7 of 600 stories failed. I had thought that a standing revocation needs no list of the feeds that it holds back, since it holds back all.
But once one feed ends it in the new cluster, only the listed ones stay out. So `_held_for` is now written for each, and for a feed's move that a person's placement holds back.
And the note that an agreed feed's row would bring walls passed for a row of that feed, which a person's regrant then gave to it.

**What is left.** 5 of 6,000 stories fail, all with a parent: 1788, and the narrow 728, 764, 1331 and 2141. Holding a feed back is no safe side for a parent, since the thing stays in its old folder.
An export doesn't say that a feed has agreed to a revocation, nor, in 728, that it has a row for the very folder that a person chose.
[Exporting pins whole](an-export-has-its-pins-whole.md) has since mended these, and replaced all the `_held` rows.
Neither twin has renames, nested groups or ends.
