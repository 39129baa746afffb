# A repeated `copy add` or `gateway add` made two nodes

- **Found by** a follow-up of leads, which a model ran.
- **It showed** on a cluster of one machine, if the node had started before the repeat.
- **Cause.** Only a node that had never started counted as unfinished.
- **Fix.** A file `NAME.adding` in the cluster's directory says so, until a command has seen the node ready.
- **Test.** `TestAnAddThatWasInterruptedAfterItsNodeStartedAddsNoOther`.
- **Cost.** None.
