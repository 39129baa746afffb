# An end in a Parquet column of decimals was ignored

**Found** by an independent check of clients and connectors, run by a model. `valid_to` = 20200101 was refused as an integer, and passed over as a decimal.

**Cause.** Decimals of a fixed length, and floats of 32 bits, weren't looked at.

**Fix.** They are spelt and judged like other numbers.

**Test.** `TestAnIgnoredEndIsSeenInAnyTypeOfNumber`.
