# scim-deleted-groups-grants-pass-on

- **Found by** an independent check, which a model ran.
- **How it showed.** A group that was renamed to a deleted group's name got that one's grants.
- **Cause.** A deleted group's name counted as new.
- **Fix.** The renamed group is nested in the name for its walls only, and the rest is listed until someone lifts it. So is [one that is created with it](scim-new-group-takes-deleted-groups-grants.md).
- **Test.** `TestARenameBringsADeletedGroupsWallsAndItsGrantsWait`.
- **Cost.** One key for each deleted group's name. Groups that 0.1.2 deleted have none.
