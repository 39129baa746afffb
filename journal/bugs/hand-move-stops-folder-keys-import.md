# One file that a person moved stopped a folder key's imports

**Found by.** An independent check of clients and keys, run by a model.

**How it showed.** Every import was denied, so superseded text was served, and new walls were not written.

**Cause.** The gateway refuses a whole call, and the importer sent the moved file's row with the others.

**Fix.** `DescribeAccess` says what lies outside, and the importer leaves that out and names it.

**Test.** `TestAKeyOfAFolder`.
