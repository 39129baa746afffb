# scim-new-group-takes-deleted-groups-grants

- **Found by** a review, by a model.
- **How it showed.** A group that was created with a deleted one's name read that one's documents.
- **Cause.** Its members went straight under the name.
- **Fix.** They go under a name made from the group's id, which is nested for walls only until someone lifts the rest.
- **Test.** `TestANewGroupGetsADeletedOnesWallsAndItsGrantsWait`.
- **Cost.** A directory that deletes and recreates a group needs one `picket lift`. Groups that 0.1.2 deleted are not known.
