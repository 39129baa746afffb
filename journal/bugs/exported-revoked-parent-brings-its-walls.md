# An exported revoked parent brings its folder's walls

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** In the cluster that imports an export, something whose parent was revoked gets the walls that its former folder has gained since. `picket lift` lists them.

**Cause.** The import sends the parent's row after the revocation, and the store takes it for a new request. The export of revoked parents caused this, and stays, since it mended a leak.

**Not tried.** The row could be sent first, but the document would then lie in that folder for a moment.

**Script.** `faults/sources/exported-revoked-parent-brings-its-walls.py`.
