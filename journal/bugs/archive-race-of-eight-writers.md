# The losers of a race for a name timed out

- **Found by** `TestS3KeepsObjects`.
- **It showed** with eight writers on SeaweedFS. The test had been cut to three.
- **Cause.** That store answers conditional writers one at a time, seconds apart.
- **Fix.** A write that has waited 2 s reads the object, and has lost if that is another's. One that is refused for its own object, after a lost answer, has succeeded.
- **Test.** `TestS3KeepsObjects` with eight again, `TestAWriterThatIsKeptWaitingFindsOutThatItHasLost` and `TestAWriteThatMeetsItsOwnObjectHasSucceeded`.
