# A large document couldn't be read over a slow link

- **Found by** an independent check of nodes that half fail, which a model ran.
- **It showed** with 16 MB at 20 Mbit/s. `GetDocument` and `ReadKept` said that no replica had answered.
- **Cause.** Every call to an index node had 5 s, and after each second another replica sent its copy over the same link.
- **Fix.** A large fetch's timeout starts again while a reply is arriving. Such a fetch is hedged after 5 s, and then after twice as long each time.
  Never hedging it would leave a read with the one replica whose own link is slow.
- **Test.** `TestAPatientCallEndsAtItsTimeoutOnlyIfNothingIsArriving`, `TestALargeReplyThatIsArrivingIsSeldomAskedForAgain`.
- **Cost.** Where only one replica's link is slow, a large read that went there moves on after 5 s instead of 1 s.
