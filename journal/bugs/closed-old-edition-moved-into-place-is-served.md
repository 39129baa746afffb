# A closed old edition is served once it is moved into place

Open.

- **Found by** a check of old editions, which a model ran.
- **It showed** when `restored/handbook.md` was moved over the handbook. The paragraph that had gone to a closed folder was served.
- **Cause,** from the code. The targets of renames aren't checked for text that returns.
- **Not tried.** Checking them, without closing a draft that is published in the same way.
