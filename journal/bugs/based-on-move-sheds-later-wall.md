# based-on-move-sheds-later-wall

- **Found by** the check of the stores, which a model ran.
- **How it showed.** A `based_on` move or removal shed a wall that was made after its snapshot.
- **Cause.** Only the change's own key counted as opened.
- **Fix.** So do the walls and levels that it sheds, and the links that led to them.
- **Test.** `TestAWriteThatIsBasedOnASnapshotShedsNoLaterRestriction`.
- **Cost.** A person's move reads the walls of the folders that it leaves.
