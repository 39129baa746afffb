# A clean restart needed one certain peer

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** In a rolling restart during which one replica died, two of three didn't serve.
- **Cause:** A clean stop gave up the note for a proof with the first peer to confirm.
- **Fix:** A stop leaves that proof only while a peer is lost, or if there is no note.
- **Test:** `TestACleanRestartNeedsNoCertainPeer`.

Keeping both for any peer is unsafe: a start by the note misses the holder, which later honours an old copy of the disk. So a reboot during which another replica dies now always waits, where it did half of the time.
