# Struck words scrambled their sentence

- **Found by** an independent check of file readers and search, which a model ran.
- **It showed** as a redlined sentence that was served as a table, in another order.
- **Cause.** The holes that struck letters left were taken for gutters.
- **Fix.** Struck letters fill the spaces of their line, and widen the segment that they touch. The older readings pass over them, as before.
- **Test.** `TestPDFKeepsTheOrderAroundStruckWords`.
- **Cost.** None known. The false cells of a narrow justified column have another cause, and are not mended.
