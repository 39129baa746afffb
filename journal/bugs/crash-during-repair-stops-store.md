# A crash during a repair stopped the store

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** The store waited for the lost zone's gateway.
- **Cause:** The spare counted the restarted peer as one that might have gone back, and asked for a hearing.
- **Fix:** A replica that has proved its disk with running peers no longer says that it is behind. One that would ask for a hearing first waits two seconds for its peers to finish starting.
- **Test:** `TestARestartDuringARepairWaitsForNoGateway`.
