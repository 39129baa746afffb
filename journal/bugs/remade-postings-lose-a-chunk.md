# Postings that were made again lacked a chunk

- **Found by** the check of the index, which a model ran.
- **It showed** as a replica that never found one chunk by words, without `partial`, after its postings and that chunk had been damaged while its peers were down.
- **Cause.** The remake waited four seconds for the chunk, went on without it, and saved the result as complete.
- **Fix.** The remake fails, `picket status` names the document, and it is tried again. A merge that would have read content merges the postings instead. The new format drops any postings that were saved so.
- **Test.** `TestPostingsAreNotMadeAgainWithoutAChunk`.
- **Cost.** The replica answers no search by words until it has the chunk, or the document has been replaced or deleted.
