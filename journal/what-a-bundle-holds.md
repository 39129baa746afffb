# What a bundle holds

**Problem.** Repair revokes a lost host's certificates, but three things outlived that, or were lost with it. Its bundle had the admin key. Its API
certificate had the load balancer's name, and clients check no revocations. And a spare could get the gateways' secret only from another gateway,
so two spares with empty disks never served again.

**The admin key.** A gateway only ever compared hashes, so its bundle now has the hash. Old bundles keep working. One `picket rotate admin-key`
ends their key, and `status` asks for it until then. If a directory has both files the hash wins: a new cluster's bundle may be copied over an old one's.

**The load balancer.**

| option | verdict |
| --- | --- |
| Revocation lists for clients | Browsers and curl would not use them |
| Certificates that last hours | The CA's key would have to be online |
| Replace the CA with each removal | Every client needs a new file, so repair can't do it |
| **The balancer ends TLS, with its own certificate** | Chosen. It costs passing TLS through, and a spare's certificate needs no encryption now |

A plain rotation after the upgrade would have cut off every client that is passed through. So no gateway gets a new certificate until the balancer
has one. Adding a name used to rotate everything, and now only saves it.

**The secret.** The plan was to take it out of gateways' bundles too, and have the permission store hand it out. Half of that is built.

| option | verdict |
| --- | --- |
| A record in the permission store | Index nodes read every record, and so do backups and the archive |
| In the permission replicas' bundles, and not the gateways' | It only moves the secret to more hosts |
| In no bundle; the operator sends it at the first start | A cluster could not start unattended. And a gateway's host has the secret from then on anyway |
| **In the first gateways' bundles, and in a file beside each permission replica** | Chosen |

Gateways deposit the secrets each second, once the version store's list has confirmed them. A replica hands them only to present gateways, and does so
before its store serves, since a store that starts may wait for that very gateway. So a replaced host still knows the old secret, as it would have
in every design; [the manual](../docs/reference/credentials.md#rotating) says what that is worth.

The deposit has the newest admin key's hash, and not the one in the gateway's bundle. Bundles of different ages would otherwise overwrite each other for ever.

**A wrong guess.** I expected that a cluster's only gateway could now be repaired too. The controller still waits for a ready gateway, which it also needs to find the lost one's trail.

**A limit.** A present gateway's host can forge a membership that retires another node. Requiring the CA's signature would end repair without the operator.
It is an attack from inside a node's host, which can already grant anything, so the manual names it.

I rolled a cluster of 0.3.1 with bundles, a spare and a balancer's name to this build by hand, repaired a gateway onto the old spare, and followed the warnings until none was left.

**What the secret is worth** (from the review). The manual said that it reads nothing. But the archive's key and credentials are sealed under it, in a record that every node can read, so a lost
gateway's disk opens the archive until the bucket's credentials change. That was so in 0.3.1 too, and the deposit extends it to the permission replicas' hosts. No bundle can avoid it while gateways
write the archive, so the manual gives the remedy. `picket chaos` tries each replaced host's files as credentials.
