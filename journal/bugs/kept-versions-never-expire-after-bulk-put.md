# A large minute stopped every sweep of kept versions

- **Found by** the check of holds and audit, which a model ran.
- **It showed** after 90,000 documents with long ids were replaced within a minute. Nothing kept was ever dropped again, and `status` passed.
- **Cause.** One command dropped a whole minute's list, which passed the 128 MiB that a command may change. The gateway discarded the refusal.
- **Fix.** A command takes 1 MiB of the list, and leaves the minute open until it is empty. `status` fails while the store refuses a sweep.
- **Test.** `TestAMinuteTooLargeForOneWriteIsSweptInParts`.
- **Cost.** Each part reads the rest of that minute's keys again.
