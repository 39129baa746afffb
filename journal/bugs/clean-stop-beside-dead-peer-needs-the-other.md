# A replica that stops beside a dead peer needs the other (open)

- **Found by** a model, which listed it with a script.
- **Cause.** It leaves a proof with the running peer, so that its machine may reboot. Its next start must then hear that peer.
- **Not mended.** It is the other side of [this choice](reboot-after-peers-clean-stop-waits.md), whose argument shows that allowing both loses writes. With a peer dead, a reboot is likelier than the two peers changing places.
