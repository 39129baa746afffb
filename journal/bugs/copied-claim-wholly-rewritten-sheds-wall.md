# copied-claim-wholly-rewritten-sheds-wall

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A folder loses its walls if it gets an unrelated name and all new text at once, by being copied and deleted or on a network share.
- **Cause.** Its name, text and identity on disk are all new, so nothing links it.
- **Why likeness could not mend it.** It is what [that work](renamed-claim-wholly-rewritten-sheds-wall.md) left.
