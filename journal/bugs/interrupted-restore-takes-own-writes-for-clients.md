# A catch-up took its own writes for a client's

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a restore that, run again, exited with 1 and said that its own purges had been made here. The chaos rig kills and repeats a catch-up, so its release could wait for a list that nobody applied.
- **Cause.** Retractions, holds, purges and moves go through a gateway with the admin key, and the history had only that name for them.
- **Fix.** Their request ids have a prefix, for which the history gives them the source `picket catch-up`. A purge that an earlier run has made is no longer left over because of the hold that followed it.
- **Test.** `TestACatchUpTakesNoneOfItsOwnWritesForAClients`.
