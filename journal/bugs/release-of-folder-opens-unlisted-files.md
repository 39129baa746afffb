# A folder's release opened files that nobody was shown

- **Found by:** A tester, which was a model.
- **It showed:** A question about a folder didn't show its files, and a file that was added after the listing was released too.
- **Cause.** A question's rows, and so its state, had only the objects that carry a restriction themselves.
- **Fix.** A folder's row has the documents below it: their number, the first 200, and a digest of all. The digest is part of the state, and of what a key last listed.
- **Test.** `TestAReleaseOfAFolderOpensOnlyTheFilesThatWereListed` and `TestConsoleReviewSaysWhatAnAnswerCovers`.
- **Cost.** A listing with a held folder passes once over the gateway's documents, a part at a time. A file that arrives between an answer's check and its commit is still covered.
