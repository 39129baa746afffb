# The archive: a log of closed pairs, whose next number is the election and the fence

## The problem

A backup was whole, local and plain, and took an estimated 28 minutes at full size. With the site went every revocation since, and the trail.

## Decisions

The rejected options were weighed by argument, and not built.

| question | rejected | why | chosen |
| --- | --- | --- | --- |
| Who ships | The controller, as the design had it | It runs on the version store's leader, which may read no content and lacks the seals' secret. A restore seals whatever it is given, so a lying index node's text would have become genuine | A gateway |
| Which gateway | A lease in the store | It needs clocks, and doesn't stop a paused holder | Whoever writes the next entry's name first. The others try after 3 to 5 s of silence |
| The fence | An object of its own | The old cluster could add entries after the new one had read the last | An entry in the same log, which names another owner |
| What is shipped | Raft's log | Its readers would need both state machines, of the right release | The keys that changed, up to a closed pair |
| Content | With every record of a document | An expiry for 10,000 documents would ship them all again | Only when it comes into service |
| Content that can't be read | Wait for it | A shard that is down would keep revocations out of the archive | The entry goes without it, and later ones try again. A restore withdraws and names what it lacks |
| Erasing | Pin content until it is shipped, as a backup does | An unreachable archive would stop every purge, and a daily snapshot would delay them | No pin. The cost: text that was retracted within the second can't be restored, even with `--drop-later-restrictions` |
| Encryption | Only a public key in the cluster | Gateways must read the log's end and the trail | age, with the key in the version store under the gateways' secret, since index nodes can read that store |
| A standby | A command that keeps running | One more thing to supervise, with no takeover | Its own gateways, behind the restore's gates |
| After a release | Go on with the archive unasked | A restore to an earlier time would become the archive's latest state, and end restores across it | The operator starts it |
| A time within an entry | Whole entries | Up to a second of wanted writes would be lost | Cut by the leaders' times, and then go back until the stamps close the pair |

**Every node going back together** keeps the history's id, and uses its revisions again, so a shipper would have spliced two histories. Each entry has the time of each store's last change,
and a new shipper looks that change up first.

**The trail.** A file is finished after an hour or 32 MB, and only by the next response, so finished files alone could lose an hour or more. The open one goes in pieces, every 5 s. The last file with an
anchored entry never leaves the nodes, so tidying, repair and retirement need not know of the archive. I first deleted an earlier cluster's trail once the new one's history had aged. That would have
let a default `history_keep` delete seven years, and a fenced cluster delete its successor's. Nothing deletes it now.

## What went wrong

- A hand-over closes the old cluster's gate, and the archive shipped that record. A restore then overwrote its own gate with it. No backup had ever had one, since backups refuse a cluster on hold.
- Eight writers of one name timed out on SeaweedFS 4.18. I blamed its warm-up, which does hold writes back for 15 s. They still timed out afterwards: it seems to let conditional writers through one at a time,
  seconds apart. The test now races three.
- A gateway that starts waits 3 s for the archive before it serves unchecked. That time first ran from its start, so stores that came up late used it up.
- One run in five, a fenced cluster that restarted answered `not_found` before its hold was written. I blamed a read of the settings without a fence, and added one. Nothing changed. A gateway waits for the archive by
  opening no trail, and refusals need none. So it shows nothing in that moment, but it may refuse for other reasons, and take a write. The test now asks for a document that the user may see.

## Figures

`internal/lab/bench/site_loss.py bin/picket 15000000 6 2000`, on 32 quiet AMD EPYC cores and one disk, with the archive in a directory and the benchmark's churn. The cluster had 24 cores, and the standby 8.

The first snapshot took 295 s with 8 reads at once, and restoring it 58 s. The first one now reads 32 at once. Searches' p99 was 13.0 ms before it, and 16.1 during its start.

| p99 of 12 s, in turn, ms | | | |
| --- | --: | --: | --: |
| no archive | 16.8 | 21.4 | 12.0 |
| an archive, and a standby replaying on the same disk | 15.4 | 42.2 | 22.4 |

That doesn't show the 10% that was wanted. The runs differ by far more than that among themselves, and every search syncs its trail on the disk that the standby writes to.
The run's time ended before the site's loss. With 300,000 chunks on four busy cores, the loss was 0.41 s, and the standby served after 4.9 s, of which 4.5 are fixed waits.
`TestDestroyingEveryNodeLosesNoWriteThatIsTenSecondsOld` lost 0.08 to 0.89 s in six runs.

A second run at 15M chunks left those turns out, and destroyed the site once. The oldest lost write was at most 0.20 s old, and the standby served after 4.8 s. But in the 40 s before that the archive's lag once reached 7.5 s,
and the standby's 8.6. The standby had only just been loaded onto the same disk, which I suspect and did not confirm. With 32 reads at once the snapshot still took 242 s, so their number is not what bounds it.
Its windows and parts are read, compressed and written in turn, and I didn't profile that. The p99 during its start was 12.5 ms, and the archive had 4.9 GB.
