# copied-claim-wholly-rewritten-sheds-wall

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A folder loses its walls if it gets an unrelated name and all new text at once, by being copied and deleted or on a network share.
- **Cause.** Its name, text and identity on disk are all new, so nothing links it.
- **Open.** It is what [that work](renamed-claim-wholly-rewritten-sheds-wall.md) left.
