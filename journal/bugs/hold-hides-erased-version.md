# A hold said that an erased version was kept

- **Found by** a recorded run, which a model ran.
- **It showed** when two holds arrived together, and one lacked `partly_erased`.
- **Cause.** The gateway read the flag before the write, and then saw nothing left to copy.
- **Fix.** The store decides it as it applies the hold, from the copies that it has.
- **Test.** `TestHoldsThatArriveTogetherAllSayThatTheTextIsErased`.
- **Cost.** None.
