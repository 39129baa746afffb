# A flipped bit in an operator's cluster.json revoked a healthy node

- **Found by** a tester of the cluster.
- **It showed** as a gateway that left for good after `picket status`.
- **Cause.** The file's revocations entered the membership without a look at their signatures.
- **Fix.** A file is refused if it has a revocation that the membership lacks, and that no trusted CA has signed. Checking all of them would refuse sound files after a change of the CA, and a checksum would refuse edits by hand.
- **Test.** `TestADamagedRevocationInAFileIsNotPassedOn`.
- **Left.** Nothing guards the file's unsigned fields, such as a node's generation, or the file that founds the membership.
