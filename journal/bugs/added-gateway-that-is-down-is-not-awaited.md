# A store that went back didn't wait for a gateway that its disks lacked

- **Found by** a model that mended a related bug, and listed this as what was left.
- **It showed** as revoked text, served until that gateway was back.
- **Cause.** Only disks named the witnesses. The first judgment, that nothing which runs could know of the gateway, overlooked the machines' memory.
- **Fix.** A replica's note names the gateways and their places, and counts for this even if the disk is older. A hearing waits for those in any replica's note of the same store.
- **Test.** `TestAHearingWaitsForAGatewayThatOnlyANoteKnows`, and the two beside it.
- **Left.** After a reboot too, every bit that is up is as in an honest restart of the older cluster, which must serve. The script now shows that form.
- **Why no rule mends that.** Take the older cluster after a power cut, and the same disks after a rollback and a reboot. No running node has a bit that differs, and the added gateway sends nothing. The first must serve once its own gateways are heard, so the second does. Only something outside the nodes, such as the operator's directory, knows better, and a restart would then need it.
