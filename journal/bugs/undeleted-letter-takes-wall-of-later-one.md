# An open letter that is deleted and restored takes the wall of another that came while it was away

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of the last changes for drafts and letters, which a model ran.
- **It showed** when the fifth of twelve offers was deleted, a thirteenth came an import later and was walled, and the fifth was restored with the same text. 0.1.2 serves it.
  It also showed once when the fifth was deleted an import after the thirteenth came, for which the cause was not traced.
- **Cause.** `mayReturnAs` records the thirteenth as the fifth's new name, so the fifth's text seems to return from a walled file.
- **Why likeness could not mend it.** Drop a guessed move when the old id is back unchanged, and the supposed new one has none of its own sentences.
