# 0.3.0 restored a finalized cluster's records, and served what that had walled off

**Found** by an independent check of upgrades and restores, run by a model. A standby that was still on 0.3.0 went on following, and served old ids after its release.

**Cause.** From protocol 7 only `present_ids` closes an old id, and 0.3.0 ignores that field. Backups and entries had kept their format numbers.

**Fix.** Records that were written under protocol 7 have format 6. 0.3.0 checks that in a backup, but not in an archive, so such an entry also names a part that is missing, `needs-picket-0.3.1-or-later`. A new heading on the object was the first idea. It would have kept an old owner on 0.3.0 from reading its fence.

**Test.** `TestAReaderThatKnowsNoFormatsReadsALaterEntryButNotItsChanges`, seen to fail, and the finder's script in both forms with the real 0.3.0.
