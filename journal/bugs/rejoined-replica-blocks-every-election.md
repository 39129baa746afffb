# A rejoined replica blocked every election

- **Found by** the simulation (seed 16826), which a model ran.
- **It showed** with five replicas up and no leader, after one had rejoined and stalled and the others had gone back.
- **Cause.** Nothing lowered the entry that it had rejoined at, which no disk had any more.
- **Fix.** Once it is leaderless, and its own log and every peer's lack that entry, it gives the entry up and asks for a hearing. The entry stood in for voters that had not answered,
  so every peer's answer becomes its minimum log, as in an ordinary start. The fix that was first suggested left that out, and would have ignored the log of the voter that had been down.
- **Test.** `TestARejoiningEntryThatNoDiskHoldsIsGivenUp`, `TestTheVoterThatWasDownThenSetsTheMinimumLog`.
- **Cost.** None.
