# scan-resampled-into-new-file-sheds-wall

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A scan loses its walls if, between two imports, it gets another name and other pixels, in a new file or on a network share.
- **Cause.** Its name, pixels and identity on disk are all new, so nothing links it.
- **Open.** It is what [that work](scan-renamed-and-resampled-sheds-wall.md) left.
