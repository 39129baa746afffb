# A leader behind a closed port led on

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** No revocation could be saved.
- **Cause:** Followers sent their reports of undelivered writes to that port.
- **Fix:** The report also rides on a reply to the leader's own call.
- **Test:** `TestALeaderWhosePortIsClosedIsReplaced`.
