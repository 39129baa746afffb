# reversed-nesting-blocks-every-sync

- **Found by** the follow-up of leads, which a model ran.
- **How it showed.** A cycle between a person's move and a feed's failed every sync, so a leaver kept access.
- **Cause.** The store and the importer refused any cycle.
- **Fix.** A cycle through a folder that somebody else placed holds back only that move. `lift` orders the moves of folders. A cycle in a source's own rows is still refused.
- **Test.** `TestACycleWithAPersonsMoveHoldsBackOnlyTheMove`.
- **Cost.** None.
