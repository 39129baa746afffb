# An old id that was first loaded with its new id, or after it, was not linked

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** The old id was later retracted, expired or purged, and the new id was served on.
- **Cause.** A giver that had no record before the request was dropped.
- **Fix.** In one request, the giver is planned first. Otherwise the store remembers who has named the id, and its first put makes the link and
  passes on its expiry, holds and inherited retractions. So does the put of a stored id that gains, by a move, text that its taker has already.
- **Test.** `TestAFeedEndsNoMoreOpenHoweverItsLinesAreGrouped`.
- **Cost.** Two keys for each old id that is named and never loaded, and a lookup for each put. The first document to come under such an id is
  taken for the one that moved, so its expiry binds the new id.
