# A reordered export that was cut twice ended a pin

- **Found by** a check of cut exports, which a model ran.
- **It showed** when an export changed its order, and was cut before a revoked row on its first two nights. The next whole file undid the revocation.
- **Cause.** Any second file that lacked the same pinned rows bore the first out. But two cuts of one order lose the same rows, so it was no second witness.
- **Tried first.** Doubting every file that lacks a pinned row and doesn't end as the last did. An honest rehire in an unordered export was then held back, in `TestAnHonestExportRehiresWithoutAnOperator`.
- **Fix.** Only a file in yet another order bears the first out, as each of an unordered export's does. While the new order stays, the doubt lasts as that of a lost end:
  until the rows return, `--complete`, or 30 days. My first version forgot that a later cut may also be a shorter one, which seed 4 of the test found.
- **Test.** `TestCutsOfAnExportInItsNewOrderEndNoPinHoweverManyThereAre`.
- **Cost.** If an export changes its order on the very night that a revoked leaver leaves it, a rehire within 30 days needs `picket lift`.
