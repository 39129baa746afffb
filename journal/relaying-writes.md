# Relaying writes through followers

## The problem

No gateway could reach the permission store's leader, though all reached its followers and those reached the leader. Fences need only a
majority, so searches went on, while every revocation failed for as long as the fault lasted. `status` passed.

A second fault was open beside it. If only small packets reach a leader, clients sent probes of two sizes on a third connection to each replica,
and asked the leader to give way if it alone was deaf. With an MTU of 1,500 the probe's own handshake stuck, and the leader stayed.

## Options

| option | result |
| --- | --- |
| Count a handshake that times out as deafness | Tried earlier, and undone: a gateway that was merely cut off deposed a sound leader, and `TestTheTrailsCopyFailsOver` failed |
| Depose the leader whenever a gateway can't reach it | Not built. Two gateways that are cut off from different replicas would depose each in turn |
| Forward through Raft's own proposals | Not built. They would skip the leader's admission, which keeps a revocation from waiting behind bulk writes |
| Send every late write by a second way too | Not built. It doubles the load on a leader that is late because it is busy |
| **Relay once the leader can't be reached, and let failed relays be the evidence against it** | Chosen |

A relay alone doesn't end the MTU fault, since the follower's large packets don't reach the leader either. But a failed relay proves what the probes
tried to: this follower got the write, and the leader didn't. The follower reports that on its connection for heartbeats, and the leader gives way
once a majority has. A gateway that is only cut off causes no report, since its relays succeed. So the probes, their method and their connections are gone.

A write leaves the leader's connection when that fails, or when a poll on it has had no answer for a second. Polls are answered from memory, so a slow disk
diverts nothing. A large write waits for its own connection's verdict, since on a slow link it is what delays the polls.

## Results

| script | before | after |
| --- | --- | --- |
| `leader-cut-from-gateways-blocks-revocations` | not saved in 60 s | saved in under a second |
| `leader-behind-mtu-black-hole-stays` | every revocation failed | 0 of 64 failed; the first took 7.6 s |

## The cost

Followers are tried one after another, and a stuck connection takes 5 or 6 s to tell. So where handshakes pass and larger packets don't, deposing the leader
takes three such waits with three replicas, where the probes took up to 15 s. A relayed write has one more hop. `status` doesn't show that a gateway is relaying.

## Tests that went with the probes

| old | new |
| --- | --- |
| `TestALeaderStaysIfOneProbeSticksByChance`, `TestALeaderStaysIfOnlySomeLargeMessagesReachTheOthers` | `TestAClientThatIsCutOffFromTheLeaderWritesThroughAFollower`, in which the term must not change, and `TestALeaderGivesWayOnlyToAMajorityOfRecentReports` |
| `TestAReplicaThatIsNotReadyRefusesProbes` | `TestAReplicaThatIsNotReadyRelaysNothing` |
| `TestALeaderStaysIfAClientsLargeMessagesReachNobody` counted requests to give way | It counts reports |
