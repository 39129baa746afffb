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

**What is left.** 2,999 of that twin's first 3,000 seeds pass. An export doesn't say that a feed has agreed to a revocation, so the new cluster holds back a row that the origin takes.
In seed 1788 that row is a move. In the origin it leaves a departure, which keeps out a user whose own grant was revoked. In the new cluster nothing moves, and
the user reads through a group's grant on the document, as they would have in the origin without the move. The mend is a row for each agreement. It would be the first row of an export that
opens a pin, so a stale export must be kept from replaying it. Neither twin has renames, nested groups or ends.
