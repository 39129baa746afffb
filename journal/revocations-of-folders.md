# A folder's revocations, and text that leaves it

This describes the importer of 0.2.0. [Four exact rules](traces.md) have replaced its guesses.

A person revokes a folder's viewer or parent. A file then moves out, to a place that lets the same people in.

## Tried and undone: walls that the store writes

db4163ba, 0ebaa66e and a29c0ae4 gave the new id a kept wall against whoever would regain the text. Four derived keys remembered the folder that it had left
and its readers then, and each later grant or membership that reached it weighed the revocations again. No release has them.

That closed the leak in either nightly order, and did more harm:

- An entry's work grew with files × revocations, so [a grant](bugs/grant-above-moved-files-stalls-store.md) held up every revocation,
  and [a large move](bugs/move-from-folder-with-revocations-times-out.md) never finished.
- Readers that were frozen at the move made honest changes look like regaining: [a grant above](bugs/grant-above-renamed-folder-hides-it.md),
  [a hire](bugs/hire-in-two-nights-is-walled-from-moved-files.md), [a team's row that moved first](bugs/sync-before-import-walls-folders-own-team.md).

The wrong guess was that a wall against a few costs less than withholding a file from all. Its random tests had three users and one file, and showed neither cost.

## Chosen: withhold the new parent

Each move in an import's plan reaches the store as a copy of restrictions. If the new place would undo a revocation on a folder that is left, the new id's parent
is withheld and listed, as for text that was filed away. The store decides, so no revocation can come between the check and the write.
It writes one slot and no new key, reads a folder's revocations once for a request, and adds no work to any grant or membership.
A folder that moves whole is withheld once, and its own viewers keep it.

A first version hid a public file when somebody deleted a copy of it from a revoked folder. So the plan marks a served file that gains no text (`unchanged`), and that stays.

It also took a small folder that received all of another's files for that one renamed. The plan now names such a `host`, and what comes into it is judged one by one.
And it kept its verdicts by each file's viewers, so [work grew with files × viewers](bugs/move-out-of-revoked-folder-times-out.md). A test now counts the reads.

It costs a lift for each such move, and until then the file, or a merge's host, is closed to everybody. What happens after the move isn't judged:
[the manual](../docs/reference/permissions.md#a-load-owns-only-what-it-loaded) lists those cases.
