# A late catch-up forgot the folder that a staged document had left

- **Found by** a model that was mending the catch-up, and tried its list against the rule for moves.
- **It showed** when the old cluster had revoked a folder's viewer, and a feed had moved a document from there to a staging folder. After a late catch-up,
  and once the operator had repeated that placement, the feed's next move served it to that viewer.
- **Cause.** The note of the folder that it had left is no fact, so the list lacked it. And a person's placement forgot such notes, even in the folder where the document lay.
- **Fix.** The list has a line of the kind `origin` for each. To grant a walls-only parent forgets none.
- **Test.** `TestWhatTheOldClusterHadStagedKeepsItsRevocationAfterALateCatchUp`.
