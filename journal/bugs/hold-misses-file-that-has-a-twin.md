# hold-misses-file-that-has-a-twin

**Found by** the check of holds and audit, which a model ran.

**How it showed.** A held file with a draft beside it was split, archived or copied. The new file had no hold.

**Cause.** Holds then travelled only by a transfer, and the importer made those only for sentences with one giver.

**Fix.** Every giver that a put names gets a link, and every link passes holds. See [links between versions](../links-between-versions.md).

**Test.** `TestAHoldFollowsEveryGiverThatALoadNames` in `e2e/`, and `TestACopyGetsTheHoldsOfItsOriginalAndNoLaterAct`.

**Cost.** More copies are held, and each is released on its own.
