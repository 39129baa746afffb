# Reading Parquet and Markdown as they were meant

I wrote 247 Parquet files with pyarrow 25, DuckDB 1.5, Polars and pandas, over id types, encodings, page versions
and all-null columns, and compared what was read with what was written. a0ee20a gave wrong ids for unsigned numbers,
decimals, dates and structs, and refused about 90 files. 2a30b12 reads all but three of those that have one meaning: two with
16-bit floats, and DuckDB's v2 encoding of an unsigned 32-bit number from 2³¹ on, which the library rejects ([since mended](bugs/parquet-duckdb-unsigned.md)).

I could not at first reproduce the refusal of dictionary-encoded vectors in v2 pages. Of 900 random tables, 10 did it; the
smallest has a page with nulls only. That, empty row groups and the known flipped bit were all mended by parquet-go 0.34.2,
so Arrow's much larger library was not tried.

The library still takes a column's end for the row group's, so rows are checked against the footer's counts and ranges.
Flipping each of the 13,336 bits of one file then left five that changed an expiry unseen, all in the timestamp's unit. Four
were my own bug: an unknown unit was read as nanoseconds. The fifth shows in the schema's older copy of the unit. A flipped
bit within an id or a text can't be seen without page checksums. Reading 400,000 rows with vectors took 0.90 s of CPU,
against 1.11 s.

The decimal 1042.000 is the id `1042`. DuckDB gives a scale of 3 to a decimal that names none, and people name the claim
without it.

For Markdown, goldmark says only what is code. Its own view of comments would serve one that begins in a paragraph and runs
over a blank line. Malformed front matter and unclosed comments are refused: none of 1,741 real Markdown files had either.
