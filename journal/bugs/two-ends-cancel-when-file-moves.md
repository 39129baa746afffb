# Two ends cancel when file moves

Found by an independent check of who reads what after a move, run by a model. One end held through a move, and two did not.

**Cause.** The comparisons of readers counted a viewer or member whose access had ended.

**Fix.** `readers.go` is now the one comparison, and follows the ends of viewers, members and nested groups.

**Test.** `TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves`.
