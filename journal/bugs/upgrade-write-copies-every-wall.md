# The first permission write after an upgrade could never be saved

- **Found by** an independent check of the fixes to names, which a model ran.
- **It showed** with 45,000 users of a directory, whom a feed spelt in another case, in teams with 15 walls each.
- **Cause.** That write also linked every user's spellings, and copied their teams' walls to each. Every later write began the same work again.
- **Fix.** The migration is undone, which also mends `upgrade-gives-newcomer-leavers-suspension`.
- **Test.** `TestAWriteAfterAnUpgradeDoesOnlyItsOwnWork`.
- **Cost.** None now: [steps of the upgrade](upgrade-leaves-spellings-unlinked.md) link them.
