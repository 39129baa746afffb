# A reboot after a peer's clean stop waits for that peer (open)

- **Found by** a tester of the cluster. It is the price of [serving after a clean stop in turn](clean-stop-in-turn-waits-for-dead-replica.md). `clean-stop-beside-dead-peer-needs-the-other` is its mirror image.
- **Cause.** A replica that stops beside one running peer must choose between a proof, which ties its next start to that peer, and its note, which a reboot erases.
- **Tried.** Always leaving the proof, and letting the note count without its holder. The stories of clean stops then pass, but the trap "a start misses a proof's holder" gets two leaders in one term. The replica joins one peer by its note, and then the other by the proof on an older disk.
- **Left.** The two ways to join share no peer, so it would take an arbiter outside the store to allow both.
- **Why no rule allows both.** A stops, and then B stops beside C. Suppose that B may later join C alone after a reboot, and may also join A alone by its note. Let it join A while C is cut off, and commit a write. Then put B back on the disk of its stop, reboot it, and let it reach only C. B and C see exactly the first case, so they serve without the write, after only one bad disk. So B must give up one of the two as it stops, before it can know which peer will be up. Release 0.3.0 gave up the other.
