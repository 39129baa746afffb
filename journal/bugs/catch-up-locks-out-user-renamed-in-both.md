# catch-up-locks-out-user-renamed-in-both

- **Found by** an independent check of catch-up, which a model ran.
- **It showed** as a user who was suspended under every name, with exit 0 if both clusters had made the same rename.
- **Cause.** A rename suspends the old name and ends its memberships. Catch-up repeated that by hand, and the store forwarded it to the present name.
- **Fix.** The directory's own closings of such a user's names are not repeated by hand. The other names are suspended as the directory does it, and SCIM's records say what the user has really lost (`catchup_renamed_users.go`).
- **Test.** `TestAUserWhomBothClustersRenamedKeepsTheirAccess`.
- **Cost.** They stay closed if the store's history is gone, if the old cluster wrote their record last, or if somebody else has had one of their names since.
