# A batch wasn't halved if its limit was worded in an unknown way

- **Found by** an independent check of the release before, which a model ran.
- **It showed** as a put of 101 chunks that failed for good at a mock that takes 100.
- **Cause.** Only known words led to halving.
- **Fix.** Any unexplained refusal of over eight texts does.
- **Test.** `TestABatchIsHalvedWhateverTheServiceCallsItsLimit`.
- **Cost.** A wrong model costs up to five more refused calls.
