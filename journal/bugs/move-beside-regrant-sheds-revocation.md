**Outdated:** mended by [departures](../departures.md).

# A move beside a grant to a former viewer sheds a revocation

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A load that moves a file, and gives its old folder back to a former viewer who was revoked from the file, lets them read it, if another file with a revocation has ever left that folder.

**Cause.** `noteNewcomer` passes over a viewer who has a record at that folder already. The record from when their row went lasts for ever, and counts them in every later departure.

**Not tried.** The record would need the times at which the viewer had no row.

**Script.** `faults/sources/move-beside-regrant-sheds-revocation.py`.
