# A copied segment could bring purged rows back under a receipt

An independent check, which a model ran, named it as a lead from reading the code.

**How it showed.** Only in a unit test. A node that had confirmed a purge went on confirming it after it copied a segment
from a peer that had not erased yet.

**Cause.** The confirmation was remembered, and a copy didn't end it.

**Fix.** A copy that begins makes the node erase again before it confirms. Once every node has confirmed, no peer has the
rows.

**Test.** `TestACopiedSegmentReopensAPurge`.

**Cost.** A receipt waits for the copy. One that names an absent node can still be overtaken, for an epoch, when that
returns.
