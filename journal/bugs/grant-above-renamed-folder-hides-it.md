# grant-above-renamed-folder-hides-it

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when managers were given the share above a renamed folder, from which all staff had been revoked. Its own team lost it.
- **Cause.** A viewer above both places counted as regaining the text, and more than 32 of them became a wall against all staff.
- **Fix.** [Those walls were undone](../revocations-of-folders.md), with their keys and tests. No release had them.
