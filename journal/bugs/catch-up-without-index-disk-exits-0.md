# A catch-up without an index disk exits with 0

Open.

- **Found by** work on [catching up late](../catching-up-late.md), which a model did.
- **It showed** when a document got a new version after the backup, and `catch-up` was given only the stores' disks.
  It withdrew and listed the document, and exited with 0.
- **Cause.** A version that isn't recovered gives exit 1 only if an index disk was named.
- **Why it stays.** 0.1.2's manual allowed such a run, and programs that follow it must keep working. No fix was tried.
