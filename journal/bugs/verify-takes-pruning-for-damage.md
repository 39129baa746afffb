# `archive verify` took pruning for damage

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as "it is missing" for a sound archive that the gateways pruned during the check.
- **Cause.** It listed the snapshots once, and began with the oldest.
- **Fix.** A missing object is no damage if only later snapshots are left than the one that needs it, since pruning deletes snapshots first. If all that were listed are gone, the check starts again.
- **Test.** `TestACheckTellsWhatIsPrunedMeanwhileFromWhatIsLost`.
