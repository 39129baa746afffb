# Ended member reads what leaves private folder

Found by an independent check of who reads what after a move, run by a model. An ended member read what went from one private folder to another.

**Cause.** The comparisons of readers counted a viewer or member whose access had ended.

**Fix.** `readers.go` is now the one comparison, and follows the ends of viewers, members and nested groups.

**Test.** `TestAnEndedReaderIsNoReaderOfMergedOrPrivateText`.
