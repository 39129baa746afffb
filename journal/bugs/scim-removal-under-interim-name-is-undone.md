# A removal under an interim name was undone

- **Found by** an independent check of the directory, which a model ran.
- **It showed** when a user was renamed, removed from a group, and renamed back. A feed had her in that group under the first name.
- **Cause.** Under the interim name the membership was the directory's alone, so its removal left no pin to carry back.
- **Fix.** The directory removes a member under every name that is still theirs, as it already suspended them.
- **Test.** `TestARemovalHoldsWhenAUserReturnsToAnEarlierName`.
- **Cost.** The feed's row for the old name is listed as held back.
