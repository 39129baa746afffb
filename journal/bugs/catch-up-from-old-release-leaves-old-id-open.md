# A catch-up from 0.3.0 left a feed's old id open

**Found by** an independent check of restores, run by a model.

**How it showed.** Release 0.3.0 renamed a to b after a backup. After a late catch-up or a restore to a time, a wall on b missed a.

**Cause.** The list went by the old cluster's `present_ids`, which 0.3.0 never wrote.

**Fix.** It also goes by the old cluster's links, as in [this fix](old-id-put-again-sheds-new-ids-wall.md).

**Test.** `TestAMoveIsKnownByItsLinkAlone`, and the finder's script with 0.3.0's program, in its three forms.
