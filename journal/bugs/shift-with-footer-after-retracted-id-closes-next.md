# A shift with a footer closed the document after a retracted one

- **Found by** the work on chains of moves in one import, which a model did.
- **It showed** when a feed shifted a to b and b to c, and added a footer, while a was retracted. c lost its readers.
- **Cause.** The footer might have been a's. Only the gateway could rule that out, by the digest of a's words.
- **Fix.** That test is in `internal/succession`, for both. The importer can't read b either, so it tries each header and footer that the two new texts share against b's `words_digest`.
- **Test.** `TestAShiftWithAHeaderOrFooterKeepsTheReadersAfterARetractedID`.
- **Cost.** A key that may import learns 8 bytes of a hash of a retracted text, beside the hashes of its sentences. A search for a header gives up after 64 MB of hashing, and c is then closed.
