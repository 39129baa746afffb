# near-header-is-taken-for-title

- **Found by** an independent check of clients and imports, run by a model.
- **How it showed.** Under `user,relation,object` groups were nested the wrong way round. Under a padded header, a wall was stored against `user:ben,`.
- **Cause.** A line above the first valid row was a title unless it had a name or a relation.
- **Fix.** Above a table without a header, a line with three filled cells or a column's name is a bad row, so the file grants nothing.
- **Test.** `TestAHeaderThatIsNearlyRightIsNoTitle`.
