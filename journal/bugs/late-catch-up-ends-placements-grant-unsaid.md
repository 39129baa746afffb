# late-catch-up-ends-placements-grant-unsaid

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as a placement by hand that lost its grant, with exit 0.
- **Cause.** That branch listed nothing.
- **Fix.** It is listed in the version store, and every run names it and exits with 1 until it is repeated or revoked. It still loses its grant, since the survivor hides the document from that folder's readers.
- **Test.** `TestALateCatchUpFollowsRenamedLeaversAndKeepsPlacements`.
- **Cost.** Exit 1 where there was 0.
