# The archive acts on nothing that is missing

Three bugs had one cause: something that wasn't there was taken for a fact.

| missing | was taken for | now |
| --- | --- | --- |
| The record of the periods | An archive of 0.3.0, so `start` took seven days for thirty, and pruned the rest | Every entry has the periods. Without any, `start` asks for `--keep` |
| A snapshot that had just been listed | Damage, in 13 of 100 stopped runs of `verify` | It is damage only if the oldest snapshot has stayed meanwhile. 0 of 100 |
| The archive's last change, in the stores | A reason to start the log anew. A second copy of a retired cluster did so, had no text for a snapshot, and spoilt the archive for good | The gateways add and delete nothing, until `archive stop` and `archive start` |

## Rejected

- **The periods in each snapshot.** A longer `--keep` would be lost with the site for up to a day, and the shorter one would then prune. In each entry they cost 26 bytes.
- **Any earlier entry's periods, if the last has none.** They may be shorter. Taking none at all was too strict, as the test of a damaged last entry showed. So `start` waits until two entries have a change, and one may be passed over.
- **A flag for auditors' copies** that turns archiving off. Whoever forgets it needs the rule anyway, and `archive stop` before retiring a cluster does the same.
- **`archive start` alone as the operator's word.** It is also how credentials are renewed, often by a timer.

## The cost, and what is left

When every node goes back together, the archive stops until someone acts. `status` and the lag's alert say so. It has the only copy of the lost writes then, so that is the right default.

An archive that 0.3.1 last wrote to has its periods in a folder of numbered settings. If only the last of several is lost, nothing shows it, and at first the one before was believed.
So `start` now takes no `--keep` from that folder: it names the latest that is left, and asks. A cluster that is upgraded while it keeps its archive has its own record, and asks nothing.
