# scim-rename-back-restores-clearance

- **Found by** an independent check, which a model ran.
- **How it showed.** A user whose clearance a person had set to 1 after a rename had 3 again on being renamed back.
- **Cause.** Under the new name that was a raise, which leaves no pin.
- **Fix.** The store notes the clearance that a person sets for a directory's user, and a return to a name gives no more.
- **Test.** `TestAReturnToANameGivesNoMoreClearanceThanAPersonHasSetSince`.
- **Cost.** One key for each such user. Clearances that were set under 0.1.2 have none.
