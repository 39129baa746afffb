# Status waits for a retired node

- **Found by** an independent check of the core, which a model ran.
- **It showed** when a node was retired during `picket status --wait`, which then exited with 1 on a healthy cluster. A second run passes.
- **Cause.** It reads `cluster.json` once.
- **Open.** No fix has been tried. It would read that file again between rounds.
