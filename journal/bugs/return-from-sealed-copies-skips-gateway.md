# A return to a clean stop skips the gateway that knows better (open)

- **Found by** a tester of the cluster.
- **It shows** as revoked text. A cluster of three gateways is stopped cleanly, runs on from copies on other machines, and returns to its first disks while the one gateway that kept its disk is down.
- **Cause.** `storeIsSealed` takes the first machines' notes as confirmation, and they can't have seen the other run.
- **Not mended.** Every disk and note that is up is then the same as after a clean restart with a dead gateway, which must serve. So any rule that waits in this case waits in that one too.
- **Tried:** dropping the store's seal, so that every start of a majority hears every gateway. That removes 300 lines and mends this, but a cleanly restarted cluster then waits for any dead gateway, which is the mended `clean-restart-waits-for-dead-gateway` again. That takes one ordinary fault, and this takes three rare ones, so the change was left out.
