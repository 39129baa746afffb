# Damage during a merge or an erasure crashed the node

- **Found by** a follow-up of leads, which a model ran.
- **It showed** in a package test, as a slice out of bounds in a merge or an erasure of postings, and as a memory fault in a merge of either kind of vectors.
- **Cause.** They checked a file before and after, and trusted it in between. Only searches and the erasure of wordings were guarded.
- **Fix.** They all run in `segfile.Guard`, fail as damaged, and leave the file to be made again. An erasure verifies the entries that it has read before it writes what follows from them.
- **Test.** `TestDamageDuringAMergeOrAnErasureIsSurvived`.
- **Cost.** An erasure of postings works out the checksums of their entries once more.
