# A bracketed sentence that follows a heading on one line sheds its retraction

Open, with no attempt: it was found too late for a fix to be checked.

**Found** by an independent check of the fixes, run by a model.

**Cause.** With no stop between them, only a capital begins a sentence that has its own fingerprint. So it is for a digit, or a script without capitals.
