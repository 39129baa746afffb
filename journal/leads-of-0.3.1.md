# Leads that were traced for 0.3.1

Each had been read in the code, or flagged by a fuzzer. A model tried them on separate processes, unless a row says otherwise.

| lead | verdict |
| --- | --- |
| An end is set on a file's old id after its move, and the new folder still lets its viewer in | As documented: see below |
| A `title:` search misses an innocent document beside chunk retractions | True, also for keys, and [mended](bugs/search-misses-label-that-is-being-compared.md) |
| After a catch-up, a feed's writes leave open what the old cluster walls | True of a feed's return to a folder, and [mended](bugs/catch-up-takes-feeds-move-for-a-persons.md). For the rest, see below |
| Content that is staged again with the epoch 0 may be erased | True in the package's test, and [mended](bugs/stale-follower-condemns-restaged-content.md) |
| A hold may copy from a repaired replica whose chunk is blank | True, and [mended](bugs/hold-copies-from-repaired-replica.md) |
| A late move ignores pins | Untrue of a folder's revoked viewer or end: the move is refused. True of its revoked parent, and [mended](bugs/late-move-undoes-revoked-parent.md) |
| Revoke, suspend, move, resume | Untrue. The user read nothing afterwards, whether an import or a feed's row had moved the document |
| A condition of `retract --where` is met by an old id that has a new version | Untrue by now. The old id got a matching version by a patch, a put or a line. Each time the command named it, exited with 1 and retracted nothing. So it did when that id was then deleted |

## An end under an old id

The file had moved into a folder that its viewer could read, while nothing kept them out. The end came afterwards, and ends their grant on the document alone.
The same end on the new id left them reading too, and so did a revocation. Only a move is judged, by the ends that it finds. But `picket revoke`
[didn't say](bugs/revoke-under-old-id-hides-remaining-access.md) that the access remained.

## A feed after a catch-up

Of 8,100 seeded histories, seven differed from the old cluster once a feed went on. Four were a feed's return to a folder, and now agree.
In the other three, `restore --to` differs too. The old cluster's feed made a move that would have let an excluded user in, and so it kept a wall. The restored one's move let nobody in:

- In two, the user had a grant on the document itself throughout, and had never lost access. The move was held back, or its folder lacked a later grant, which a catch-up leaves out.
- In one, that grant was left out too, and the feed repeated it after the move. A grant after a move counts as meant.
