# scim-deleted-groups-grants-pass-on

- **Found by** a tester, which was a model.
- **How it showed.** A group that was renamed to a deleted group's name got that one's grants.
- **Cause.** A deleted group's name counted as new.
- **Fix.** The renamed group is nested in the name for its walls only, and the rest is listed until someone lifts it. A group that is *created* with the name still gets its rules, as it would any name's: directories delete and recreate a group to repair it.
- **Test.** `TestARenameBringsADeletedGroupsWallsAndItsGrantsWait`.
- **Cost.** One key for each deleted group's name. Groups that 0.1.2 deleted have none.
