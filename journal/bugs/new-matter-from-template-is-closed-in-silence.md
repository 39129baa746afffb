# A new matter from a template was closed in silence

A model found it.

**How it showed.** A walled matter with a blank form was deleted. Another was begun from the same template, and had the wall for good, with no question. If its folder took the old inode, so had all that was filed there.

**Cause.** Any file that had left with the same text was taken for a sure move, however long ago, and however many others still had that text. That also bore out the folder's reused number.

**Fix.** If another file still has the text, it is a question, unless the file has only just left a disk. On a share it is one even then, since the server says that the two are not one file.

**Test.** `ACopyOfATemplateIsOnlySuspected`, in `e2e/connect/moves_test.go`.
