# An old edition that comes on the day of the move is served

Open.

- **Found by** a check of old editions, which a model ran.
- **It showed** when a copy from before an edit came in the import that saw a paragraph move to a closed folder.
- **Cause,** from the code. The copy is taken for a rename, so the paragraph counts as only copied. An honest rename and copy look the same.
- **Not tried.** Closing both.
