# A retraction that 0.1.1 forgot stayed forgotten

- **Found by:** The journal's own list of gaps; a model wrote the script.
- **It showed:** A shard paused over a retraction and its correction. After the upgrade, the old file brought the clause back.
- **Cause.** The correction's record kept no trace of the retraction. Only the store's history has one.
- **Fix.** A gateway reads the history up to the upgrade, once, and records those documents, and the places that they moved to, as having forgotten text.
- **Test.** `TestARetractionThatAnEarlierReleaseDroppedIsFoundInTheHistory`.
- **Cost.** `picket status` fails while a long history is read, and imports are not refused meanwhile. Those documents' new text needs `--reinstate`, and their
  titles may be withheld. Nothing finds a retraction that is older than `history_keep` or than a restore, or takes back text that has already returned.
