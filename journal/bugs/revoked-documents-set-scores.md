# Revoked documents set the weights of a search

- **Found by** the journal's own list of doubts, and shown by a script that a model ran.
- **It showed** as scores that depended on documents which the answer's snapshot forbids, while a user's documents were revoked one by one.
- **Cause.** After two reweighings, or in the last round, a search kept weights that it had not rechecked, or knew to be stale.
- **Fix.** The weights are rechecked at every snapshot. After four reweighings, or in the last round, stale ones give way to equal ones, and the answer is `partial`. Setting `partial` alone would have left the leak.
- **Test.** `TestNoRunOfRevocationsLeavesItsMarkOnAScore`.
- **Cost.** Under constant revocations, a search asks the shards up to three times more, and may be `partial`.
