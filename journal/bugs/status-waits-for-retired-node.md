# Status waited for a retired node

- **Found by** an independent check of the core, which a model ran.
- **It showed** when a node was retired during `picket status --wait`, which then exited with 1 on a healthy cluster. A second run passes.
- **Cause.** It read `cluster.json` once.
- **Fix.** It reads that file before each round, so it also waits for a node that is added meanwhile.
- **Test.** `TestStatusStopsWaitingForANodeThatIsRetiredMeanwhile`.
