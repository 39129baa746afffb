# A late catch-up spread a wall that was made here

Found by a model that tested late catch-ups, with the script of this name.

A section was cut out in the restored cluster, and the rest then walled. Any news about a folder above, such as a revoked
grant, made catch-up copy the file's present walls to the section. News of a folder now counts only if it may bring a wall
or level, and the receivers are listed.

Test: `TestALateCatchUpSparesHeldTextAndInnocentSections`. Still open: if the old cluster did restrict the file or a folder above it,
or changed the file's own facts, all its present walls are copied. That only closes, and is listed.
