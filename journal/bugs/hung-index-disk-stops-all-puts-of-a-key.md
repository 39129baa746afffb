# One hung index disk stopped all puts of a key

Found by an independent check of disks, run by a model.

**How it showed.** One replica's disk hung while another of its shard was down. After a megabyte, every put of that key waited 30 s and was refused, also on healthy shards.

**Cause.** A node asked for no pace only if its feed was stuck. Here a fetch hung, so the feed went on, the progress stood still, and gateways waited for it.

**Fix.** It also asks for none once the oldest write of content has taken 5 s.

**Test.** `TestANodeWhoseDiskHangsAsksForNoPace`.
