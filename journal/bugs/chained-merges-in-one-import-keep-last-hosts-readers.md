# Two merges in one import kept the last host's readers

- **Found by:** An independent check of the fixes to feeds' merges and dates, which a model ran.
- **It showed:** One import merged A into B and B into C. B was closed to those who couldn't read A, but they read A's text in C.
- **Cause.** C was compared with B as it stood before the request, which is right only if the ids are shifted or swapped.
- **Fix.** If B and C gain a sentence in common, the import also names a move from A to C, and so on along the chain. Doing so always would
  close every document of a feed that shifts its ids. A repeat of B's move to C also no longer carries what was closed for A's sake.
- **Test.** `TestMergesThatFollowEachOtherInOneImportOpenNothing`.
- **Cost.** Such an import reads its input once more, and the stored text of those hosts. Text that C has only in other words is not seen.
