# A repeated move takes the newcomer's wall

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** After a late catch-up, a feed's repeat of a lost move gives the moved document the wall or retraction of the newcomer that took its old id. `picket review` lists nothing.

**Cause.** The list applies the newcomer's wall or retraction to the id, and the repeated move copies whatever the id has.

**Not tried, beyond reading.** A lost departure doesn't say which of the id's restrictions came after it, nor which were added here since. Leaving them all out of the copy would shed the moved document's own. It needs a record of those that it left with.

**Script.** `faults/catch-up/repeated-move-takes-newcomers-wall.py`.
