# scim-large-removal-starved-by-user-updates

- **Found by** an independent check, which a model ran.
- **How it showed.** A removal of 30,000 members got 503 at every repeat while the directory changed display names.
- **Cause.** Each step saves its members' records, and any change to one of those since the basis made it late.
- **Fix.** A step says which of its records give no access, and those have only their expected values: all records of a removal, a deactivation or a deletion, and the members' own records in an addition.
- **Not chosen.** Dropping the guard on the membership too. A late PUT would then remove those who joined after it, whom a directory never sends again, and later walls against the group would miss them. So a step is still refused if one of its memberships was written since; a repeat gets further.
- **Test.** `TestAClosingIsNotLateForOtherChangesToItsUser`.
- **Cost.** A field in the log's commands. A late deactivation now undoes a later reactivation.
