# A put before the fork reused a lost version's number

- **Found by** the check of the stores, which a model ran.
- **It showed** as `Check` approving a citation of text that was gone, after the version store had returned on older disks while a feed was putting.
- **Cause.** The leader logged writes while its hearing or doubt was pending. Numbers jump only at the fork's entry, which came after them.
- **Fix.** A leader proposes no write until the hearing has ended and any fork is applied.
- **Test.** `TestNoWriteEntersTheLogBeforeTheHearingHasEnded`.
- **Cost.** None: such writes were not acknowledged before then anyway.
