# move-of-folder-above-undoes-revocation

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when `hr` was moved into an open folder: a viewer who was revoked from `hr/payroll` read it again.
- **Cause.** Only revocations at and above a moved folder are weighed. Its subfolders find their old folders under the new names.
- **Not fixed.** No fix was tried. It needs the subfolder's readers from before the move, which a feed may have moved already. The manual lists the case.
