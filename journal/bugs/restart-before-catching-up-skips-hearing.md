# A restart before catching up skipped a hearing

- **Found by:** A check of the fix for [a crash during a repair](crash-during-repair-stops-store.md), run by a model. No release had it.
- **How it showed:** Two of three disks went back in turn, and a revoked document was served.
- **Cause:** That fix let a replica with a good note say that it was not behind, though it had been before its restart.
- **Fix:** It must also have reached its minimum log.
- **Test:** `TestARestartBelowTheMinimumLogIsStillBehind`.
