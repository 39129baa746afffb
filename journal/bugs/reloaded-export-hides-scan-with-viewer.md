# reloaded-export-hides-scan-with-viewer

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. After Picket's own export is loaded again, a scan that has a viewer of its own stays hidden from its folder's readers when it gains text.
- **Cause.** The export keeps that file's walls-only parent, and loading it counts as a feed's closure. Ignoring such a row opened files that a feed had closed.
- **Open.** It is what [that work](export-after-catch-up-drops-folders-wall.md) left.
