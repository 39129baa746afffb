# A shift of walled ids held up revocations

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** A shift of 1,100 ids with a wall each timed out, and so did revocations beside its rerun.
- **Cause.** [Every wall went to all later ids](shift-spreads-one-wall-to-all-later-ids.md), in one entry of the log.
- **Fix.** That one's. Also, the walls, levels and pins that a request copies to documents count towards its 20,000, and an import halves a refused batch.
- **Test.** `TestMovesWithManyWallsAreWrittenInParts`.
- **Cost.** A program that copies more in one request must send it in parts. Copies to one document have no bound.
