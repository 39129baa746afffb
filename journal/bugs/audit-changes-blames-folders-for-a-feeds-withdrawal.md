# audit-changes-blames-folders-for-a-feeds-withdrawal

**Found by** a model.

**How it showed.** A row that the sync of `claims` withdrew was recorded as withdrawn by `folders`, since "its file is gone".

**Cause.** A withdrawal named no source.

**Fix.** A feed's withdrawal names its source, and the record's origin chooses the words.

**Test.** `TestAFeedsWithdrawalIsItsOwn`.
