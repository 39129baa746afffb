# A feed's third id missed what closed its second

- **Found by** a follow-up of leads, which a model ran.
- **It showed** when a feed renumbered a to b, a person walled b and retracted a chunk of it, and the feed then gave c a `moved_from` of only a. The walled user read c, and the chunk was served.
- **Cause.** Only the ids that the feed named passed anything on.
- **Fix.** When a move is first named, the import follows the old id's earlier moves. Each id on the way that the input lacks passes on its walls, level, holds and retracted text, as a guess that the import lists. One that the input has is another part of a split. Treating them as named would have let a guess grant a folder, and retract a sibling whole.
- **Test.** `TestANewIDGetsTheRestrictionsOfIDsThatItsFeedLeavesOut`, `TestThePartsOfAFeedsSplitAreTiedOnlyIfOneIsMissing`.
- **Cost.** A feed that splits a document over two imports, and leaves the first part out of the second, ties the second part to the first one's walls.
- **Left.** The unnamed id's expiry doesn't pass on. A program that loads through the API must name every id.
