# A simpler start-up rule, rejected

A replica has four proofs that it has forgotten nothing, and a store has its hearing. Two scripts showed two of three replicas up and waiting for the third, and each mend of that kind has added a case.

The simpler rule: wait ten seconds for everyone, and then believe an intact disk.

| | the proofs | the simpler rule |
| --- | --- | --- |
| Code | | 650 lines fewer |
| A power cut that loses a zone | waits for that zone, or the operator | serves after 7 s |
| The simulation's twelve traps | none leaks or loses | eight leak or lose a write |

An older disk is intact, and a slow peer looks like a dead one, so any time limit turns a wait into a loss. The proofs stay. These figures are from a prototype that was not kept.

Three waits are therefore limits in the manual, and their scripts are gone. None gives a wrong answer.

- A replica reboots within a minute of a peer's clean stop, and waits for that peer.
- A replica stops cleanly beside a dead peer, and then needs the other, which holds its proof.
- A repair after a zone's loss gives another zone two of three voters. Two zones can't hold three voters so that either may go, and without the repair the store would survive no host's loss.
