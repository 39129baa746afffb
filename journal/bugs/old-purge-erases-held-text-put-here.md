# An old purge erased held text that was put after the restore

Found by a model that tested late catch-ups, with the script of this name.

A held document was released and purged after the backup, and put anew in the restored cluster, where it was still held.
Catch-up repeated the release, and then dropped the new versions too. It now leaves the hold on a document that has been
put here, so the purge waits and says so.

Test: `TestALateCatchUpSparesHeldTextAndInnocentSections`. Cost: such a purge needs a release by hand, even if the text is the same.
