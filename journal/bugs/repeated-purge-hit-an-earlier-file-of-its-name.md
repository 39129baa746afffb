# A repeated purge hit an earlier file of its name

A model found it, in a check of the work on 0.4.1. Release 0.4.0 has it too.

**How it showed.** A scanner reused one name. A purge of the gap's scan, repeated on hold, erased last week's, and the right one was served.

**Cause.** An id that a file has left stands for that file, and only unknown ids were noted.

**Fix.** In a restored cluster on hold, an id that a file had left before the backup counts as unknown. A store that has lost writes is left as it was: its release finds lost retractions by the other nodes' evidence, and an honest repeat by an old name must pass.

**Test.** `TestOnHoldANameThatAFileHadLeftIsNotThatFiles`.
