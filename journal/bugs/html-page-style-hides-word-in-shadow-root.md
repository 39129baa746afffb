# A page's rule cut a word out of a shadow root

**Found** by an independent check of the fixes to file formats, run by a model. "is not covered" became "is covered". The fix that reads shadow roots had caused it.

**Cause.** The cascade knows no scopes.

**Fix.** On a page with any rule, a shadow root leaves a gap and a warning.

**Test.** `TestAPagesRulesCutNoWordOutOfAShadowRoot`.
