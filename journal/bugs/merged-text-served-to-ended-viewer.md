# Merged text served to ended viewer

Found by an independent check of who reads what after a move, run by a model. An ended viewer read text that was merged into a document in service.

**Cause.** The comparisons of readers counted a viewer or member whose access had ended.

**Fix.** `readers.go` is now the one comparison, and follows the ends of viewers, members and nested groups.

**Test.** `TestAnEndedReaderIsNoReaderOfMergedOrPrivateText`.
