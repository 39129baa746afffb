# repeated-retraction-keeps-catch-up-from-copy

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as a copy that served retracted text, because the operator had repeated the retraction on its giver.
- **Cause.** Every retraction of the giver counted as inherited.
- **Fix.** One counts only if it came before the link, or followed it in the same command (`knownTo`).
- **Test.** `TestACatchUpClosesTheSameTextInAnyOrder`.
- **Cost.** Without the store's history, more copies are withdrawn until the next import.
