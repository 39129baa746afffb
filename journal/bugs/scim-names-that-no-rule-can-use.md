# scim-names-that-no-rule-can-use

- **Found by** the check of clients, which a model ran.
- **How it showed.** No wall could name the group `Claims #members`, and its export made its members those of `Claims`.
- **Cause.** SCIM omitted the check of other systems' spellings.
- **Fix.** It refuses such a name. A resource that has one already can still be changed, and must be renamed.
- **Test.** `TestANameThatNoRuleCouldUseIsRefused`.
- **Cost.** A directory can't provision such names.
