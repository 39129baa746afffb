# scan-resampled-into-new-file-sheds-wall

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A scan loses its walls if, between two imports, it gets another name and other pixels, in a new file or on a network share.
- **Cause.** Its name, pixels and identity on disk are all new, so nothing links it.
- **Why likeness could not mend it.** It is what [that work](scan-renamed-and-resampled-sheds-wall.md) left.
