# A template on another host walled a whole folder

- **Found by** an independent check of the fixes to moves, which a model ran.
- **It showed** when a local template was copied into a new folder, and a walled folder on another host held only that template.
- **Cause.** An exact copy counted as moved from another host even if a file of this host had the same text.
- **Fix.** It is taken for a copy of the local file, unless it keeps its place among other files that come from the same folder.
- **Test.** `TestACopyOfALocalTemplateIsWalledOnlyOnceTheOtherHostsIsGone`, and `TestATemplateMovesBetweenHostsWithItsFolder` for the other side.
- **Cost.** If such a file did move, its wall arrives only with the other host's next import. So does that of a clause which both hosts
  had: `TestAClauseThatBothHostsHadIsWalledByTheImportThatSeesItLeave`.
- **Why no sooner.** Take two histories: the text is copied from the local file, or it is moved from the other host. They differ only
  on the other host's disk. This host's files and all that the cluster stores are the same, so its import must treat both alike.
  Closing both is this bug. Passing on only the walls that both givers have would narrow the gap, and was not built.
