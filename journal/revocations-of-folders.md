# A folder's revocations, and text that leaves it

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
