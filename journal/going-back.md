# A store that goes back

At a0ee20a the documented recovery from a lost majority kept the history id and used revisions again. Mirrors dropped
the new changes as already seen, so new revocations were ignored (`accept-loss`).

**Noticing.** Comparing revisions is not enough: the store passes the witness's revision again, and a fence may rightly be
lower than an earlier one. I considered a random id for each leadership, and used the Raft term, made unique by a random jump
whenever a majority starts together. That also restores Raft's own assumption that a term has one log.

A follower can't tell "lost" from "not here yet". Making it refuse would have stopped searches whenever a leader died just after its
first commit, so it answers as unsure, and a majority needs one reply that is sure.

**Going on.** Two ways were weighed, on paper.

| option | for | against |
| --- | --- | --- |
| Keep the id, and make revisions jump | Stamps and the audit need no change | Revisions used before the loss is noticed stay ambiguous, and a lost revocation's token would be accepted |
| **A new history id** | Mirrors, index nodes and tokens already handle one | Stamps and content tags name the old id; the audit can't check earlier responses |

The new id keeps the upper half of the old, so "the same store" needs no list. A stamp of another history is now treated
as no stamp, once the other store has confirmed it. Before, it made both stores unusable.

A majority of empty disks still waits for the operator, since going on makes a lost disk useless if it turns up.

**What I got wrong.**

- I first let only polls feed the witness. A follower's batch can be ahead of its polls, so a loss of exactly those
  revisions would have gone unseen. Reads and writes carry terms since bace454.
- A gateway that had not seen the lost write could be served before another's poll arrived. Hence the 0.6 s of listening,
  which was [not enough](hearing-the-witnesses.md).
- The end-to-end test that loses a majority twice found that a survivor, killed before it had flushed the first fork,
  passed its old doubt to the empty disks, which took it for the operator's consent. The simulation goes back only once a run.
- Seeds 2313, 2338, 2705 and 3408 acknowledged a write on a poll's answer from before the loss, which had reached the same
  revision. I had thought of that and judged it too narrow; the first 2,000 seeds passed. Such answers must now be of the write's term.
- Seeds 1812 and 5783 then failed for the model's sake: a write that had survived was acknowledged, at its own revision,
  before any replica had served the log again. The model now counts it among the writes that the gateway owes.
