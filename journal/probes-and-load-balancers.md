# Probes, and a load balancer's name

## The problem

Only gateways had an HTTP health check, so an orchestrator could neither tell a hung store from one that waits for its
witnesses, nor pace a rolling restart. A gateway's certificate named only its own host, so a client that came through a TCP load
balancer refused it.

## Probes

The options were weighed by reading the code, and none was timed.

| option | verdict |
| --- | --- |
| A port of their own | It would move the default ports, or need a second way to count them. Every node already has a plain HTTP port for metrics |
| Readiness from the `ready` gauges | An index node's says that its shard is whole, which is also true of one that is cut off or stale |
| Readiness from every node's status call | A gateway's status asks other nodes about its trail, so a dead peer could take a sound gateway out of service. Gateways use the check of their API's `/readyz` |
| Dial the node's own address for its status | Behind a port mapping a process may not reach itself. The handler is called in the process |
| An index node catches up once, and is then ready for good | It would stay ready when cut off, and a rolling restart would stop the replicas that aren't |
| **Each probe takes a fence, and `status.Judge` decides** | Chosen: the rule of `picket status`, with no state |

The cost is a fence of each store for a probe of an index node. Probes that arrive together share one, and there are at most 20 a second.
An index node that lags by over 0.7 s during an import fails its probe. That holds up a rolling restart and nothing else, since gateways
choose replicas by themselves. With one shard of three replicas on four cores, taking 96,000 documents in 15 s, 78 of 78 probes of
index nodes passed. A full-sized import was not tried.

Liveness checks nothing but that the process answers. Every wait that a node knows of (a majority, a witness, a full or hung disk) is
made worse or no better by a restart, and for a lost data directory or a revoked certificate it exits. A deadlock that spares the HTTP
server shows in readiness only.

## Names

The names are in `cluster.json`, and `Config.Issue` is the one place that makes certificates, so no command can forget them. Reading them
from the old certificate would fail for a new gateway. They are left out of the configuration's digest, since only the operator's directory issues.

Nodes and APIs share a CA, and a node dials another by its name, so a balancer called `versions-0` looked like a way to pass for that node.
It is not, since a caller also admits the subject's name, and an API's is `Picket API`. Such names are refused all the same, so that
this doesn't rest on one check. Wildcards are refused, since clients may trust the CA for every site.

A removed gateway's key stays good for the balancer's name, because clients check no revocations. Only a new CA ends that.
