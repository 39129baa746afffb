# Quoted advice of a split file counts as stock

Open.

- **Found by** work on [quoted advice](quoted-advice-counts-as-stock-sentence.md), which a model did.
- **It showed** when a feed merged closed advice a second time into a host that shared no other text with it, and five other documents quoted it. The host kept its readers.
- **Cause.** A sentence that five other documents have shows no second merge.
- **Tried.** Counting every sentence [closed innocent claims](stock-sentence-closes-renumbered-claim.md). By text and readers the two histories are alike.
  Sparing only hosts that were renumbered failed too, since a merge's host also gets a `first_id`. Nor would it be enough:
  the advice is served just the same from a host that was renumbered, which is the innocent claim's very history.
- **Ended** when [feeds began to declare their moves](../feeds-declare-moves.md), which names the test that has taken its script's place.
