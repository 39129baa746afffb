# lifted-wall-stays-on-renumbered-claim

**Found by** a model.

**How it showed.** A feed dropped a wall, which was listed, and then renumbered the claim. `lift --all` lifted it on the ended id only, and the new id kept it unlisted.

**Cause.** Every restriction came to the new id as a person's, without its request.

**Fix.** A document's or folder's restriction that only awaits its lift comes as it is, with its feed and its request, unless the new id has its own.

**Test.** `TestARestrictionThatItsFeedHasDroppedIsStillListedUnderTheNewID`.
