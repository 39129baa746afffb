# Bugs found in the index

- A replica that lacked some content, with a full disk or cut off from its peers, looked as fresh as the others, so
  gateways sent it searches and answered `partial` although its peers had everything. Found by asking what a full disk
  does to one replica of three. Gateways now prefer the replicas that cover the most partitions.
  `TestAReplicaThatLacksContentIsPassedOver`.
