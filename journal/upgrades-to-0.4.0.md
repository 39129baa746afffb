# Upgrades to 0.4.0, and a gateway's notice

All of this ran on three cores of one busy machine, with each release's real binary, once unless it says otherwise.

## The rolling upgrade

At full size 1.2% of a plain client's searches had failed during the upgrade. To find out why, a cluster of 0.3.1 with 15 nodes, three of them gateways, got the sample contracts,
their permissions, a folder of 58 policies and an archive. Then came 12 revocations, retractions of documents and of chunks, a hold, a suspension, moves by hand, of a file and in a feed,
and three keys, one revoked. It was upgraded by the changelog's steps 3 to 5, and its gateways were then restarted once more. Three clients searched throughout, each call once, behind balancers
that probe `/readyz` each second and believe two results in a row. A fourth wrote. A gateway stayed down for a second.

| the balancer | failed at | before | after |
| --- | --- | --: | --: |
| only probes | the stop of a gateway of 0.3.1 | 22 | 27 |
| | `finalize` | 1 | 0 |
| | the stop of a gateway of 0.4.0 | 16 of 828 in all | 0 of 3,017 |
| has the gateway taken out first | `finalize` | 2 of 828 | 0 of 3,009 |
| tries another if it gets no connection | `finalize` | 5 of 819 | 0 of 3,002 |

No write failed, and no answer was `partial` or had a document that its user hadn't seen before.

There were two causes, and we had expected only the first. A gateway closed its port at SIGTERM, with no warning. And `finalize` has each gateway load both stores again, during which it refused
reads before any balancer could know. The rest between two gateways had been built for balancers, but the beginning of the absence had not.

**Now a gateway gives notice** before either, and before `gateway remove` or `move`: it fails its health check, and serves on for ten seconds. The options were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| A sleep in the systemd unit, as the chart has | It fails no health check. Kubernetes withdraws the address by itself, and other balancers don't |
| Always wait | Every `picket up` and every test would take ten seconds to stop |
| Serve until no call has come for a second | A quiet gateway would stop at once, and fail the next call |
| Wait inside the HTTP server's shutdown | By then the process has stopped watching for its own revocation, and for the archive's fence |
| **Wait if a balancer has checked within a minute,** with the whole process running | Chosen. Picket's own clients mark their checks, since they fail over |

It costs ten seconds a stop. `finalize` took 92 s in place of 4, since the rest between gateways follows the length of the call, up to 30 s. A balancer that needs over ten seconds to give up on a gateway
still loses calls, and nothing sets the period. **No new code helps the stop of a gateway of 0.3.1,** so the changelog has the operator take it out first.

Afterwards each of the 391 users saw the same documents, with the same best chunk, but for the feed's old id, which `finalize --preview` had listed. The revoked key was refused, the hold stopped a purge,
the export had lost no row, and `audit verify` passed.

[At full size](where-the-time-goes.md#the-fourth-cluster), near capacity and a zone at a time, the upgrade refused 16% of searches.

## Every release's data

The tests open saved data and backups of all six releases, but no archive that a release wrote. So each binary made the cluster above afresh, without the feed, and with no hold under 0.1.0.
Its data was opened in place and finalized, and its backup was restored into another shape. So were the archives of 0.3.0 and 0.3.1, the first releases that have one.
In all 14 cases, 98 users saw what they had seen, and the keys and the hold did what they had done. Under 0.1.0 only the contracts were compared, by kind:
a first comparison of the best 1,000 chunks differed for up to 17 users, and could not tell a cut-off from a loss.

The next import of the unchanged folder replaced no file after 0.2.0 or later, 4 of 57 after 0.1.1 and 0.1.2, and 56 after 0.1.0, whose Markdown kept its front matter.
It patched all the others, **which raises their versions from 1 to 2.** The aim had been no new version. [A number stands for one content](a-touch-is-no-new-edition.md), and metadata is part of that.

## A cache that knew nothing of lost content

An import skipped the files that its cache called loaded, though every index node had lost them, and then waited ten minutes for the index.

| option | verdict |
| --- | --- |
| Send everything if the index is slow to catch up | It is slow after every large import |
| Start over whenever a partition can't be searched | A shard's restart would have a connector read and send its whole share |
| **Start over if every shard is in service, and yet a partition is incomplete** | Chosen. The cache already obeys `start_over`, and a put already stores lost content again |

An import that begins in the seconds before a wiped shard is in service still waits and fails. The next one mends it.

## Installing

On a fresh clone, `make demo` and the README's first search worked as typed. Outside the checkout, the binary of `make release`'s archive imported and searched, and so did one from `go install` in a clone of a `file://` URL.
Both say `v0.4.0` once that tag exists. Without the tag the archive's binary names its commit. Plain `go install` gets the portable kernel, since only `make` sets `GOEXPERIMENT`. The Python client still called itself 0.2.0.

## Not tried

Steps 1 and 6 of the changelog, with confined keys and a balancer that ends TLS. A standby beside the upgrade. A real balancer, or one that uses gRPC's health service. An old release's archive in S3.
