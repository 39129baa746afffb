# A gateway on a slow link never got a large write

- **Found by** an independent check of the core, which a model ran.
- **It showed** after one write of 10 MB. A gateway with 20 Mbit/s refused every read 92 s later, and had fetched 231 MB.
- **Cause.** It asked all replicas, gave up after a fixed 10 s, and asked again. Index nodes, scans and reads of keys had the same limit.
- **Fix.** No read is given up while a reply is arriving. A connection that falls silent still ends in five seconds.
  I first doubled the limit after each failure. The script still failed: each attempt that was given up left three more copies on the link.
- **Test.** `TestALargeChangeReachesAFollowerOverASlowLink`.
- **Cost.** That gateway still refuses reads while every replica's copy crosses, once.
