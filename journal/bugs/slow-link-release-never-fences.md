# A release over a slow link never fenced

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a command that neither ended nor said anything.
- **Cause.** It lost every race for the log's next number.
- **Fix.** After one loss it leaves an object in `yield/`, for which the shipper pauses, for 20 s at most. It gives up after 30 losses.
- **Test.** `TestAClaimGetsInAheadOfAShipperThatIsAlwaysQuicker`.
