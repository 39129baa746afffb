# file-moved-back-into-revoked-folder-stays-hidden

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a file was moved out of a revoked folder and back: its wall against all staff kept out the folder's own clerk.
- **Cause.** The wall that stood for the revocation was carried like any other.
- **Fix.** An id records whom it was walled off from for each folder. Back in that folder, under any of its names, it loses a wall that has no other reason,
  unless its principal is a viewer there.
- **Test.** `TestTextThatReturnsToARevokedFolderHasItsReadersAgain`.
- **Cost.** None that is known. `picket lift` may still list the wall of the id that was left.
