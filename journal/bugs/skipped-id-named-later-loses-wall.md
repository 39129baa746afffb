# A feed named an id that it had skipped, and the document lost its wall

- **Found by** the test of [an earlier fix](third-id-misses-seconds-restrictions.md), which a model ran. That test had been narrowed to leave this case out.
- **It showed** when a feed moved a to b, and then a to c. A person walled c, and the feed gave d a `moved_from` of only b. The walled user read d.
- **Cause.** The guess that b had become c was stored like any gift of text, so no later import could follow it.
- **Fix.** The store marks that link as skipped, and the import follows such links too, as a guess that it lists. Following every `text_from`, or every id with the same first id, would have closed hosts and siblings. Calling the guess a move would have hidden a later one that the feed does name.
- **Test.** `TestANewIDGetsTheRestrictionsOfIDsThatItsFeedLeavesOut`, whose ids now name any earlier one, and `TestAnIDThatOnlyGaveTextDoesNotFollowItsHost`.
- **Cost.** A field in a link and one in `StoredDocument`. If a split over two imports has tied the second part to the first, a new id of the first gets the second's restrictions too, unless its input has the second.
