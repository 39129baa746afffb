# A pod for each node

**Problem.** Twelve nodes needed twelve bundles made by hand, and `kubectl create secret --from-file` silently drops a bundle's nested keys.
There was no chart, and nobody knew what a new pod does to a store.

## One StatefulSet for each node

These were weighed by reading, and only the last was built.

| option | verdict |
| --- | --- |
| A set for each role and zone, with all its Secrets projected, and `subPathExpr` | Each pod's volume has the others' keys, and a sub-path sees no update |
| The same, and an init container that fetches its own Secret | The set's pods share a service account, which could read them all |
| Certificates made at a pod's start | The CA's key would be in the cluster |
| **A set of one pod for each node** | Chosen. The pod's DNS name is the node's host, so `cluster.json` has the whole shape |

It costs rolling updates. Sets know nothing of each other, and their controller ignores budgets, so `RollingUpdate` replaces pods as soon as Helm
has run: the test shows that. The sets are therefore `OnDelete`, and a script evicts one pod after another, as a drain would.

## What a new pod looks like

A store's note is in `/dev/shm`, which ends with the pod, so a new pod is a reboot whatever its boot id. Nothing reads the machine's id.
I expected to need a place for the note that outlasts the pod. That would have been a `hostPath`, which the `restricted` policy forbids, and it isn't needed. No rule of start-up has changed.

| pods go | what happened |
| --- | --- |
| One at a time | The replica has its seal, and both peers answer. No search was refused, partial or wrong in 950 rounds of a grant, a revocation and three searches |
| All at once, by SIGTERM or SIGKILL | The cluster waits for its witnesses, as after a power cut, and is whole about 6 s after the command, with no help |
| A zone's, for good | It serves on. Four moves and an apply make it whole in 18 s |

The slowest search took 0.5 s. The slow ones that I looked at had `wait_for_index`, and spent that time before the index was asked.
These are processes on three cores of a busy machine, with one document.

## The new address

The danger was not the stores' but DNS's. An index node is ready once it has caught up, which takes only calls that it makes itself. Gateways
may still be given its old address, and the budget then lets the next replica go. CoreDNS usually keeps an answer for 30 s.

With `go test -tags kubernetes ./e2e/kubernetes -run Upgrade -dns-lag 10s -ready-delay N`:

| delay before a pod is ready | answers |
| --- | --- |
| none | 35 rounds of 2,147 had `partial` answers. The slowest search took 10 s |
| 15 s | None of 3,379 failed. The slowest search took 0.5 s |

So the readiness probe begins after 35 s. The five beyond the cache are for a call to the old address, which nobody refuses: it takes the 3 s of `dialTimeout`.
That is also why a store's replica needs 3 s to rejoin in the test, where its own work takes 30 ms.
A service with an address of its own for each node would need no delay. It was not built, since it can't be tested without kube-proxy.

## Spares

Kubernetes gives up a silent machine after five minutes, which is just when a spare would take the place, and revoke the certificate of the pod that is about to come back.
The spare's pod would also be under the wrong budget, since its labels can't follow its role. So `bundle --format` refuses spares. The cost is that a lost zone needs `picket move`.

## Connectors

A connector exits with 1 for a refused login. A Deployment would try again for ever, and lock the account. A Job can fail for good on one exit code, but would
also be complete after a clean eviction, so it asks for a million completions.

## What stands in the way

No container engine was at hand, so [the manual](../docs/kubernetes.md#what-has-been-run) lists what has not been run. `status`, `move` and the like call each node
at its pod's name, so the machine with the CA's key needs a route to the pods.
