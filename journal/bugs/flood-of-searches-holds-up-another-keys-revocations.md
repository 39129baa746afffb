# flood-of-searches-holds-up-another-keys-revocations

**Found by** a model.

**How it showed.** One key kept 100 searches under way. Another, which never searched, sent 40 requests of 500 revocations. They took 10 s and half were refused, while the store was idle.

**Cause.** The regulator that protects searches also steered the lanes of permission changes. It took any writer whose requests queued for the cause of the slow searches, and cut it to one request at a time, with a rest after each.

**Fix.** The regulator has no hold on those lanes. The store's leader paces writes, by what it can apply. The 40 requests take 0.9 s.

**Test.** `TestSlowSearchesHoldUpNoWriteOfPermissions`.
