# Beside a foreign row, a confined sync applied no level, end or limit

**Found by** an independent check of confined keys, run by a model.

**How it showed.** One row named a misspelt folder. The sync failed, and a new level, `until` or `inherit false` in the same file was not applied.

**Cause.** After the gateway's refusal, the load had its own short list of what closes: walls and removals of viewers, and only those of the refused write.

**Fix.** A row that the key may not write is a bad row. The load reads the store again, takes the same closing steps as beside any bad row, from the whole
load, and writes those that the key may. A write that is still denied is halved until the step is found. A move into a new folder, which can't be filed yet, only leaves the old one.

**Test.** `TestEveryKindOfRestrictionAppliesBesideARowThatAKeyMayNotWrite`.
