# upgrade-rename-refiles-in-open-folder

- **Found by** a check of the fixes to links and claims, which a model ran.
- **How it showed.** A file renamed on the last night of 0.1.2 went back to its open share after the upgrade.
- **Cause.** 0.1.2 carried the parent as the feed's own, so the feed's next sync withdrew it.
- **Fix.** If the feed still places an earlier id, the new one is withheld and listed.
- **Test.** `TestAParentThatRelease012CarriedGivesWayToNoDefault`.
- **Cost.** It is hidden until the feed names it. A write that withdraws a parent scans the links' keys once.
