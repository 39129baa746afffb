# A return to a clean stop from other machines skips a dead gateway (open)

- **Found by** a model, which listed it with a script.
- **No rule mends it and keeps [a clean restart with a dead gateway](../starting-with-a-majority.md#closing-the-return-to-a-clean-stop).** Stop every node cleanly, and take three histories:
  1. All but gateway G start again on their machines. They must serve.
  2. Copies of their disks start on other machines, with G, which acknowledges a revocation. That is a restart after a reboot with every witness heard, and must serve.
  3. The second happens, all of it dies, and then the first happens.

  No message of the second reaches the first machines. So their disks, memories and inputs are the same in the first and the third, and they serve revoked text.
- **Tried.** Hearing every gateway after a clean stop mends the third and breaks the first.
- **Rejected.** Sparing only a gateway that had stopped before the stores did. The script, whose G runs throughout, would pass, but G has stopped in all three histories above.
