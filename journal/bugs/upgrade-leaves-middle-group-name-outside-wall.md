# upgrade-leaves-middle-group-name-outside-wall

- **Found by** an independent check, which a model ran.
- **How it showed.** After an upgrade, a wall on a group's present name missed a member under a name in between.
- **Cause.** 0.1.2 nested only the first name in later ones.
- **Fix.** [The upgrade](upgrade-leaves-spellings-unlinked.md) nests each in the next.
- **Test.** `TestTheUpgradeJoinsTheNamesThatTheLastReleaseStored`.
- **Cost.** One membership for each rename after the first.
