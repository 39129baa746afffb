# permissions-key-lifts-wall

- **Found by** the check of clients, which a model ran.
- **How it showed.** A key without `lift` removed a wall by way of a group named `picket-hold-x`.
- **Cause.** Any wall against such a name passed for temporary.
- **Fix.** A kept wall is an ordinary one: to remove it, to leave its group and to leave its folder.
- **Test.** `TestNoGroupsNameMakesAKeptWallTemporary`.
- **Cost.** None.
