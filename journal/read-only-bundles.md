# Read-only bundles

## The problem

Orchestrators mount secrets read-only. A node wrote to its bundle in three ways: its data directory is `data/NAME` there, `rotate certificates`
has it save its keys and `ca.pem`, and `rotate secret` has a gateway save `gateway.secret` under a lock file. The first is only a path. The others
would have left a cluster in containers unable to rotate, or to gain a load balancer's name.

## Options

They were weighed by reading the code, and only the last was built.

| option | verdict |
| --- | --- |
| Refuse rotations, and have operators mount new bundles | The old certificates are revoked in the same command, so every node would be cut off until it restarts |
| Keep new keys in memory | A crash after a rotation would need an operator |
| Copy the keys to the data directory at the first start | An old disk would then win over a new bundle, which is the remedy for a revoked certificate |
| Take whichever certificate has the higher generation | `ca.pem` and `gateway.secret` have no generation, so each would need a rule of its own |
| Fall back to the data directory when a write fails | Where keys lie would depend on an error code, and on who runs the node |
| **With `--data`, save each key there with the digest of the bundle's file that it replaces** | Chosen. One rule covers every file: a changed bundle wins |

## What it costs

A gateway's volume holds its secret after a rotation, and any node's holds its key. A node that loses its volume after a rotation needs a
new bundle, where one with a writable bundle would come back by itself. A stale bundle that is mounted after a later rotation wins too, and the node is
refused at its next start, as when a stale bundle is copied to a host.
