# catch-up-leaves-out-grant-and-exits-0

- **Found by** an independent check of catch-up, which a model ran.
- **It showed** when a restored cluster got a wall before its catch-up: a grant made after the backup was left out unnamed, with exit 0.
- **Cause.** A catch-up that only restricts listed nothing but the memberships and placements of persons and directories.
- **Fix.** It lists the viewers, memberships, parents, clearances and lifted restrictions that it leaves out, whoever wrote them. Every run names them,
  and exits with 1, until they are repeated or revoked. A later disk of the same store replaces the list, so nothing that it shows revoked is advised.
  A key that a client has written here since the restore isn't listed, nor is the mirrored parent of a file that isn't served, which no import might repeat.
- **Test.** `TestACatchUpNamesTheOpeningsThatItLeavesOut`.
- **Cost.** Exit 1 where there was 0, unless `--allow-unrecovered` is passed, and one more pass over the permissions. A row that its feed has since dropped stays listed.
- **Not covered.** Keys that were made after the backup, and the lifting of a restriction that an earlier catch-up brought in.
