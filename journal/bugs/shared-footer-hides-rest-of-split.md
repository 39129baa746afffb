# The rest of a split takes another part's restrictions for a shared footer

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A line for the rest that lacks the split's time gains a sentence which another part has. The rest gets that part's restrictions, and is listed for review.
If a confined key sent the line, and the part is outside its folders, the load fails too, and the key may no longer change the rest.

**Cause.** [The fix for a replayed line from before a split](replay-before-split-serves-retracted-part.md) can't tell the two apart.

**Tried.** Asking for most of the part. That leaked, and was undone.

**Scripts.** `faults/sources/shared-footer-hides-rest-of-split.py` and `faults/keys/folder-keys-edit-of-rest-fails-and-hides-it.py`.
