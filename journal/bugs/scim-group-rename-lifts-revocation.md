# scim-group-rename-lifts-revocation

- **Found by** the check of clients, which a model ran.
- **How it showed.** A membership that was revoked under a renamed group's present name bound nobody.
- **Cause.** Members are kept under the first name, and closings went only from old names to new.
- **Fix.** A person's revocation reaches all of a group's names, and a rename brings the new name's revoked members to the first.
- **Test.** `TestARevocationUnderAnyNameOfAGroupHolds`.
- **Cost.** None.
