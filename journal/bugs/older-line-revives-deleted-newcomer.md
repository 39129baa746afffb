# An older line revived a deleted newcomer

Found by following a lead of an independent check of loads, run by a model.

**How it showed.** A document was deleted at an id that another had left, beside a repeat of that move. A replay of the night before served it again.

**Cause.** The repeat made the id pass for an old one, which is only withdrawn.

**Fix.** Only a new move, or one that the id still stands for, does that.

**Test.** `TestNoEarlierLineUndoesADeletion`.

The lead was that neither id is served after a to b, b to a, and a replay of the first night. That is so only if the first night deletes a, with no `source_version`. Nothing tells such a line from a new deletion, so it stands.
