# scim-renamed-group-nesting-misses-members

- **Found by** an independent check, which a model ran.
- **How it showed.** Nesting a renamed group in a walled one missed those who were members under its present name.
- **Cause.** Walls that come by way of groups were forwarded only for users.
- **Fix.** They are for groups too, as kept walls.
- **Test.** `TestTheWallsOfAGroupsGroupsReachItsNewName`.
- **Cost.** The first such write reads the keys of all links, to list the groups that 0.1.2 renamed.
