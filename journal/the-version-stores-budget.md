# The version store's budget

Retracting all 1,825 ids of one document held the version store for over ten seconds, since each id walked the rest of the chain. One walk now serves the whole request.
A load of moves no longer walks at all from an id that has nothing to pass on, and a retraction of chunks stops looking once it has 20 conflicts to name.

Some work is still the square of a chain: retracting the same chunk from every id of an unchanged text, where each ended id learns the marks. So there is a budget too.

| past the budget | |
| --- | --- |
| Rehearse, as the permission store does | Records hold their revision, which no rehearsal knows |
| Have the gateway split the request | It would no longer be all or nothing, nor have one request id |
| **Refuse it, and say to send smaller parts** | Built, at 500,000 steps and 200 a document, for a caller's retractions and expiries of several. A plain document takes 12, and one that has moved three times 69. One document alone is never refused |

Loads have no budget. The importer doesn't halve a batch that is refused, so an honest night would fail for good.
