# Ticks on slow disks

A replica syncs on the loop that counts its ticks. With 1.5 s for every sync on all three replicas, a lease (0.7 s) ended within one sync, each campaign outran the votes of the last,
and no revocation was saved in a minute.

| option | result |
| --- | --- |
| Sync off the loop | Not built. The start-up rule needs a leader's entries on its disk before any message, and an election would still take several syncs against a fixed timer |
| A setting for the timeout | Whoever needs it finds out during the outage |
| A tick lasts a third of the slowest turn of the loop in the last minute | Five revocations in 39 s. But by arithmetic one stall of 5 s makes every failover of the next minute take 23 s or more, and a large write counts as a slow disk |
| **A tick lasts a third of the latest probe** | Chosen. The probe is the one-block sync that a slow sync already sets off, once a second. Five revocations took 30 s. Two seconds after a stall of 4 s on every disk, three failovers took 0.7 to 0.9 s, against 0.6 and 0.8 s without one |

A replica goes by its own disk alone. So with one replica dead, one slow and one quick, the quick one keeps its short timers.
