# Mending the causes of CI's failures

**Problem.** CI refused three submissions. Each time the product was right or the failure was hard to read: a console test needed a green light on a host whose disk was 81% full,
tests searched for their own writes before the index had them, and a chaos run's broken rule lay somewhere in pages of output, with its record in a clone that was thrown away.
Each was mended where it showed, so each could return in the next test.

## The host's disk

Six places asked the system how full a disk was: the node's status, the trail's keeper and archiver, the saved mirror, the content store and the shard.
All now ask `base/space`, and the linter forbids `GetDiskUsage` elsewhere. In a test's process the file system of its temporary files is a terabyte that is nearly empty.
`PICKET_ROOMY_DISK` says the same to the processes that tests start. Any other file system tells the truth, and a write to a full disk still fails.

Rejected: a flag of `picket node`, which `up`, `chaos` and the Python tests would each have to pass on; and filtering the warning in each test, which is what the console's test did.

## Searching for one's own write

An index may lag, so a test must wait before it expects a result. But a test that expects none must not wait, since a lagging index is the very case to check.

| option | why not |
| --- | --- |
| Always wait | No check of absence would meet a lagging index again |
| Make a token compulsory | A command's writes return none, and a test can pass the wrong one |
| Make the rig's index always lag | It catches every path, also the command line's. But each wait would cost that lag, in a suite that is at its limit of time |
| Search again only if the nodes' status shows a lag | The number of readings in the trail would then vary by chance |
| **Search at once, and again at the first answer's snapshot** | Chosen. The first answer is returned if it had something that the second lacks |

`session.search` does this whenever it has no token, and `texts` and `sees` use it. It costs a second reading, so a test that counts readings calls `searchOnce`.
It does not wait between a fault and the next `WaitReady`, since the index may then never catch up. Nor does it cover a search by the command line or by plain HTTP.
So 164 tests that search by those ways or beside a fault were run on a build whose shards take each change 300 ms late. One failed, which had asked to wait and given no token.

## Failures that can be read

A chaos run's error now begins with its broken rules, each with its first violation. A test tells the run's story only afterwards. `.ci/run` ends with the failing tests of each failed step, and keeps
the steps' output and the chaos records outside the checkout. Nothing is run twice.

The list of unsteady scripts excused any outcome of 43 of the 77, even a crash before the verdict. Now such a script may miss its bug, but must run, and needing an earlier release is no excuse.

## Time

The downloads of Python and SeaweedFS and the race detector's builds have moved to the first stage, where nothing depends on a clock. With 16 cores or more, the race detector's cluster runs beside the other steps that mostly wait.
Neither gain was measured alone. [The order has since changed](ci-runs-side-by-side.md). The run prints each step's time at its end. More clusters at once in `e2e` would gain most, and was rejected: load is what has made its tests fail.
