# Clocks that went back just after an expiry brought the text back

- **Found by** a model that mended a related bug, and listed this as what was left.
- **It showed** in an idle cluster that was killed at an expiry, and started with its clocks 10 s back.
- **Cause.** The time was recorded only after the expiry, so until that write the recorded time could be a minute old.
- **Fix.** The recording begins 400 ms before, and goes on until the time has come.
- **Test.** `TestTheRecordedTimeIsRecentWheneverSomethingComesDue`.
- **Rejected.** Recording the expiry's own time early would use up the 500 ms that gateways' clocks may differ by. A floor in a gateway's memory would outlast `reset-clock`, and no restart.
