# Text held back for a debt stayed so

- **Found by** the follow-up of leads, which a model ran.
- **It showed** as innocent text that stayed hidden after its shard returned, until `source_version` rose.
- **Cause.** An equal `source_version` was outdated, whatever else had changed.
- **Fix.** A load may write the stored `source_version` again, if it reinstates, or has the same content and other restrictions. It postpones no expiry then.
- **Test.** `TestTheSameSourceVersionIsServedOnceADebtIsPaid`.
- **Cost.** None.
