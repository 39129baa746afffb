# A user who sees a few huge documents had too low a recall

- **Found by** a lead in the list of known bugs, from checks that models ran. It has no script.
- **It showed** as recall@10 of 0.947 to 0.958. With one document of 60,000 chunks among 20 shards, the engine gave 0.928.
- **Cause.** Each shard took less care over all but its share of the limit, though one shard may have every winner.
- **Fix.** Aiming is gone, with the request's field `winners`. The same case gives 0.988.
- **Test.** `TestOneHugeDocumentAmongManyShards`.
- **Cost.** Aiming saved an eighth of a search of uniform vectors. See [the decision](../recall-for-every-question.md).
