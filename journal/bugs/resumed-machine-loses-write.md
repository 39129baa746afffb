# A machine that resumes with its memory can lose a write (open)

- **Found by** [the model check of the start-up rule](../starting-with-a-majority.md#counterexamples-that-no-rule-mends). The script now shows it on real processes. The loss is noticed, and the store goes on hold.
- **Not mended.** To the two replicas that are up, it is a plain crash beside a dead peer. Only the witnesses know better. Asking them before a replica joins would tie each restart to every gateway, and a store that has lost a zone would stop at the next crash.
