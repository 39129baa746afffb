# A new gateway sent fields that old stores lack

Found by a model that read this release's other fixes.

**How it showed.** With a new gateway and stores of 0.3.0, a confined key's grant and a split's line were refused. By the code, an old follower of a new leader would have stopped at them.

**Cause.** `confined`, `stays_at` and a withdrawal's `source_version` had no effect before protocol 7, but were sent all the same.

**Fix.** The gateway leaves them out, in one place, until the store's protocol has risen.

**Test.** `TestACommandHasNoFieldThatItsStoreMayNotKnow`. Only a script, with a binary of 0.3.0, was seen to fail without the fix.
