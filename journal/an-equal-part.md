# An equal part for whoever is taken for the flood

**The problem.** The [regulator](fair-shares.md) guesses which key is the flood, and cut that one without limit. Among equal keys there is no right guess.

| floor under a share | result in the model |
| --- | --- |
| All that is at work, over the number of keys | Rejected on paper: twenty light keys would make it nothing |
| 0.85 of the most that another key has at work | Equal keys came within a fifth of each other. But an application with a stall's backlog shared with the flood at once, and was still slow after 7 s, in all six contests with a stall |
| The same, rising by 3% an adjustment at most | Up to three contests failed |
| And forgotten when keys change places | Equal keys change places all the time: the least had 5% of the most |
| **Rising slowly, and falling while that key's backlog goes** | All pass |

The floor is under 1, or two floods would hold each other's shares up.

**The cost.** A key gets its part after about four seconds. An application that needs over 54% of the cluster no longer keeps that beside a flood, as it already didn't at a full index node.

## What a search costs

A search was admitted by its `limit`, however many rounds or comparisons it then made. Each round after the third, and each comparison that it starts, now adds one to its cost while it works, up to 15.
So one user has four such searches at work and not 64. Without the cap, a single search with thousands of comparisons would hold up its whole key. `TestASearchIsChargedForWhatItTurnsOutToNeed` shows it.
