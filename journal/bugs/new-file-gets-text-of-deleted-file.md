# A new file got the text of a deleted one

A model found it.

**How it showed.** A file got the inode, size and date of a deleted private one. It was never read, and served with the other's text.

**Cause.** The copy renamed bytes on the word of a file id.

**Fix.** The copy renames nothing: a new path is read. A file whose date is its birth is also never taken for another with different text, which would have given it that one's purge.

**Test.** `NewRulesGetNewBytes`, in `e2e/connect/moves_test.go`. `AFileFromAnArchiveIsNotTheLastWithItsNumber`.
