# A retraction missed a feed's old ids

Found by an independent check of loads, run by a model.

**How it showed.** A renamed document was retracted, and searches served it under its old id.

**Cause.** Both stores followed a move only forwards.

**Fix.** A retraction, or an earlier expiry, withdraws every old id that stands for the document, also when a line or a move comes late. One that may be a document of its own is listed. The permission store lays walls, levels, limits and revocations over old ids, provisionally.

**Test.** `TestWhatClosesAFeedsDocumentReachesAllItsOldIDs`, and the tests beside it for the other side.

Retracting the old id was considered and dropped: its marks would pass back to the new id, and the next document under the old one would be born retracted. The first version missed late moves, which the twin of groupings showed.
