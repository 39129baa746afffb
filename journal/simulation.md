# The simulation

**Real Pebble or a fake?** The worries were that Pebble's background goroutines would break replay, and that opening it would cost too
much. Neither came true. A power loss keeps exactly the synced bytes, and a kill closes the database first, so what a replica
finds never depends on a goroutine's timing. `TestASeedAlwaysRunsTheSame` compares a digest of every message and its
time. A seed costs about 0.15 s of one core, a seventh of it opening databases. The price is that torn writes aren't
simulated; `FuzzDamagedFile` cuts files short instead.

**It found no bug, so I tested the simulation.** Besides the six planted bugs (all caught within 80 seeds), I broke
one rule at a time, and gave each mutant 1,000 seeds:

| removed | first failing seed | otherwise caught by |
| --- | --- | --- |
| a majority applies before the acknowledgment | 2 | |
| the leader forgets a follower's progress | 5 | |
| the floor | 22 | |
| the ReadIndex after a start | 22 | |
| dropping earlier lives' messages | 55 | |
| the floor stops a replica from standing | 124 | |
| receipts for rejections | 116 | |
| the highest term, with its vote spent | none | `TestAForgottenVoteIsNotCastAgain` |
| the challenge | none | `TestALeaderForgetsAFollowersEarlierIncarnation` |
| a ticket is honoured once | none | `TestAProofIsShownToOneIncarnationOnly` |
| giving up a floor that nobody holds | none | `TestAMinimumLogThatNobodyHoldsIsGivenUp` |

The last four need coincidences that random faults seldom make, so a clean run says little about them. The scripted tests
fail for each.

**What it missed.** `picket chaos` found the missing receipts for rejections after 3,000 seeds had passed. My model never
asked whether a rejected write took effect later. Adding the check wasn't enough to catch it in 100 seeds, because the workload had
few rejections; with puts that omit `reinstate` it fails about one seed in 150.

## A long run

6,000 seeds ran at f103c9a with no violation: 105,000 faults (4,100 replacements, 2,400 stores going back), 40,000 elections,
550,000 acknowledged writes and 370,000 checked answers.

## With the controller and two builds

Seeds 1 to 15,000 made 3,167 repairs and 37,574 changes of build. Seed 7407 failed to recover, by the simulation's fault: a replica that finished its stop after the faults had ended was given a boot of 74 s, and
recovery has 60. No boot is late any more once the faults have ended.
