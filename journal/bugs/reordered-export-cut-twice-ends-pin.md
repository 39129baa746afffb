# A reordered export that is cut twice ends a pin

- **Found by** a check of cut exports, which a model ran.
- **It showed** when an export changed its order, and was cut before a revoked row on its first two nights. The next whole file undid the revocation.
- **Cause.** Only the first such file is doubted. The second has the bytes of an export with honest leavers.
- **Tried.** Doubting every file that lacks a pinned row and doesn't end as the last did. An honest rehire in an unordered export was then held back, in `TestAnHonestExportRehiresWithoutAnOperator`.
- **Open.** The script `reordered-export-cut-twice-ends-pin` shows it.
