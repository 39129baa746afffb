# A reloaded export hid a scan that has a viewer

- **Found by** a check of a related fix, which a model ran.
- **It showed** in its script. After Picket's own export is loaded again, a scan that has a viewer of its own stayed hidden from its folder's readers when it gained text.
- **Cause.** The export keeps that file's walls-only parent, and loading it counts as a feed's closure. Ignoring such a row opened files that a feed had closed.
- **Fix.** The export writes such a parent as `parent_unserved`, which loads as the importer's own.
- **Test.** `TestAnExportOfAScanWithAViewerKeepsItsWallsAndClosesNothing`.
