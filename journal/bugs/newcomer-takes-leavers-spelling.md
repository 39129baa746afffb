# newcomer-takes-leavers-spelling

- **Found by** a lead from an independent check; a model wrote and ran the script.
- **How it showed.** A feed knew Jo Ann as joann, and she left. Creating Joann resumed joann, with the leaver's grants.
- **Cause.** Only a name that the directory had held counted as another's, and case was ignored in that.
- **Fix.** So does one that is suspended as another user's spelling, and another's earlier name that a user reaches by a rename in case.
- **Test.** `TestNoNewcomerGetsALeaversNameWithoutAPerson`.
- **Cost.** Such a newcomer waits for `picket resume`. A user's record may list `foreign` names.
