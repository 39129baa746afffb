# The new engines at full size

## The questions

One machine now predicts 19 ms of CPU for a typed search on the reference cluster, between 17 and 22, where the must is 20. That sum has a shard of 7.5M rows, and a gateway
with its true share of the load over twenty small shards. The same sum gives 41 for 0.2.0, where 42 to 44 was seen. It can't answer these:

1. What do packets cost when they cross a network, and do six gateways then carry 3,000 a second inside 80 ms?
2. What does the churn cost sixty full index nodes? It is the sum's widest doubt.
3. Does a node of 8 GiB keep its postings in memory, and live through a load and a restart?
4. What does the loss of a third of the machines do to the p99?

Each needs full shards on machines of their own, so the smallest cluster that answers them is the reference one.
