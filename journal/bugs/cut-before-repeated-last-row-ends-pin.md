# cut-before-repeated-last-row-ends-pin

- **Found by** an independent check of sources and lifts, which a model ran.
- **How it showed.** A cut went unnoticed if the export's last row also stood further up, and the next whole file undid a revocation.
- **Cause.** A file's end was its last lines, and counted as present if any file had them anywhere.
- **Fix.** An end is the last rows that are no repeats, and also the last two that no other file has. An export that ends in other old rows than before agrees to a revocation only with its second file that lacks the row.
- **Test.** `TestACutExportLeavesWhatItsWholeTwinDoes`, `TestACutOfAnExportInAnotherOrderEndsNoPin` and, for the other side, `TestAnHonestExportRehiresWithoutAnOperator`.
- **Cost.** An export whose order changes is in doubt on each night that it first lacks a pinned row. Doubting it on every night was rejected: each rehire would need an operator. A reordered file that is cut just where the old order ended is still taken for honest leavers. One that is cut twice was [mended later](reordered-export-cut-twice-ends-pin.md).
