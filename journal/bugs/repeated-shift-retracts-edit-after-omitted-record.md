# repeated-shift-retracts-edit-after-omitted-record

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. While a feed repeats an old shift's `moved_from` and omits a retracted record, the record that names it is held back once its words change.
- **Cause.** Neither the store nor the feed has the old id's text, so the edit can't be told from a second shift.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
