# A file that was renamed to a readable kind lost its wall

A model found it.

**How it showed.** `suit.dat` had a wall against ana. It was renamed to `suit.txt`, and she was served it.

**Cause.** The walk left files without a reader out, so the cluster had no identity for them.

**Fix.** They go in the register, unread, as locked files do. Editors' `.tmp` and `~$` files don't, or each opening of a document would bring an import. The price is an import, and an entry, for a new picture too.

**Test.** `AFileOfAnyKindKeepsItsWall`, in `e2e/connect/moves_test.go`.
