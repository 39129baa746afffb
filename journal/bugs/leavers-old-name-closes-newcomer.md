# leavers-old-name-closes-newcomer

- **Found by** an independent check, which a model ran.
- **How it showed.** Suspending a leaver under her earlier name locked out a newcomer who had her last.
- **Cause.** The links into a name outlasted its holder.
- **Fix.** They are cut when the name passes to another user or group, also in another case.
- **Test.** `TestALeaversEarlierNamesDoNotCloseANewcomer`, `TestANewGroupGetsADeletedOnesWallsAndItsGrantsWait`.
- **Cost.** Taking such a name reads all links. A rehire counts as a newcomer. Links into names that changed hands under 0.1.2, or of groups that it deleted, stay.
