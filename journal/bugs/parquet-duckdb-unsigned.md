# DuckDB's version 2 files with large unsigned ids are refused

Open. An independent check of the file readers, which a model ran, found it. The refusal names the cause and two ways round it, and nothing is written.

**Cause.** DuckDB encodes a 32-bit column's deltas with wider numbers, and the Parquet library refuses the page.

**Looked at.** The library's `RegisterEncoding` panics for any standard encoding, so its decoder can't be replaced. What is left is a fork of the library, or a page reader of our own. Neither was tried.
