# DuckDB's version 2 files with large unsigned ids were refused

- **Found by** an independent check of the file readers, which a model ran.
- **It showed** as a refusal of a file whose unsigned 32-bit ids begin at 2^31 or above.
- **Cause.** DuckDB encodes a 32-bit column's deltas with wider numbers, and the Parquet library refuses the page.
- **Fix.** The file is opened again under a footer, made in memory, that gives the column 64 bits, and the low 32 are kept. The library's decoder can't be replaced: `RegisterEncoding` panics for a standard encoding.
- **Test.** `TestDuckDBsWideDeltasAreRead`, which replaces the test of the refusal. `TestDeltasThatWrapAroundAreRead` has the deltas of other writers. Eight files of 300,000 ids from DuckDB 1.5.1 equalled its own CSV.
- **Cost.** Such a file's footer is parsed twice. A column that mixes deltas with another encoding within one row group is read as before.
