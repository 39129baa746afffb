# walls-only-misses-other-names

- **Found by** an independent check, which a model ran.
- **How it showed.** `member_walls` under an old name, another spelling or a group's present name ended no grant.
- **Cause.** Only restrictions and removals were repeated, and it is neither.
- **Fix.** It is repeated wherever other names of the member and the group have a membership that grants.
- **Test.** `TestAClosingUnderAnyNameReachesAllOfThatPersonsAndNobodyElses`, `TestAClosingUnderAnyNameOfAGroupReachesAllItsMembers`.
- **Cost.** A few reads for each walls-only membership.
