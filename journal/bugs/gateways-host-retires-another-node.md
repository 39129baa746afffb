# A store's or gateway's host can shut a node out (open)

- **Found by** the design of the membership. The script now shows it.
- **Not mended.** Checking revocations' signatures in `Learn` would not close it. Repair changes a node's holder without the CA, which shuts the node out as surely, and an operator's changes must pass through any store or gateway. It needs changes that are signed by the CA or by most of the version store, which is a new format of the membership.
