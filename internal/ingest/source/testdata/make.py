"""Writes this folder's Parquet files, as other programs than Go's library write them. It needs pyarrow, pandas and duckdb."""
import datetime
import decimal
import uuid

import duckdb
import numpy
import pandas
import pyarrow as pa
import pyarrow.parquet as pq


def write(name, columns, **options):
    pq.write_table(pa.table(columns), name + ".parquet", store_schema=False, **options)


# A column for each type of id. The test renames one at a time.
write("ids", {
    "uint32": pa.array([3000000000], pa.uint32()),
    "uint64": pa.array([2**64 - 1], pa.uint64()),
    "int8": pa.array([-128], pa.int8()),
    "decimal32": pa.array([decimal.Decimal("1040")], pa.decimal128(9, 0)),
    "decimal64": pa.array([decimal.Decimal("1040.000")], pa.decimal128(18, 3)),
    "decimal128": pa.array([decimal.Decimal("-123456789012345678901234.050")], pa.decimal128(38, 3)),
    "uuid": pa.array([uuid.UUID("123e4567-e89b-12d3-a456-426614174000").bytes], pa.uuid()),
    "date": [datetime.date(2030, 12, 31)],
    "whole": [1042.0],
    "fixed": pa.array([b"ab-1"], pa.binary(4)),
    "rounded": [2.0**53],
    "timestamp": [datetime.datetime(2030, 12, 31)],
    "struct": [{"office": "north", "number": "17"}],
}, store_decimal_as_integer=True, write_statistics=False)

five = datetime.datetime(2030, 12, 31, 17)
write("local-time", {"id": ["a"], "expires_at": [five]})
write("int96", {"id": ["a"], "expires_at": [five]}, use_deprecated_int96_timestamps=True)
noon = pa.array([1893499200 * 10**6], pa.timestamp("us", "America/New_York"))
write("zoned-int96", {"id": ["quote"], "text": ["The quote stands until noon."], "expires_at": noon}, flavor="spark", compression="none", use_dictionary=False, write_statistics=False)

duckdb.sql("copy (select 'a' id, null title, null vector, null metadata, null expires_at, null notes) to 'nulls.parquet'")

duckdb.sql("copy (select (3000000000 + i)::uinteger id from range(5) r(i)) to 'wide-deltas.parquet' (parquet_version v2)")

halves = numpy.array([1, -2.5, 65504, 2**-24] * 16, numpy.float16)
write("float16", {"id": ["a"], "vector": pa.array([halves], pa.list_(pa.float16()))})

# Some pages hold no index into the dictionary.
write("v2-dictionary", {"id": ["a", "b", "c"], "vector": pa.array([None, [1.0] * 64, None], pa.list_(pa.float32()))},
      data_page_version="2.0", compression="none", data_page_size=1, write_batch_size=1)

table = pa.table({
    "id": [f"d{i:03}" for i in range(150)],
    "expires_at": pa.array([None if i < 100 else five for i in range(150)], pa.timestamp("us", "UTC")),
})
with pq.ParquetWriter("empty-row-group.parquet", table.schema, store_schema=False) as writer:
    for rows in table.slice(0, 10), table.slice(0, 0), table.slice(10):
        writer.write_table(rows)

pq.write_table(pa.table([["a"], [five], [None]], names=["id", "expires_at", "expires_at"]), "repeated.parquet")

# Only the Arrow schema says what most of these integers mean.
pq.write_table(
    pa.Table.from_pandas(pandas.DataFrame({"id": ["a"], "month": pandas.period_range("2026-03", periods=1, freq="M"), "count": [7]}))
    .append_column("waits", pa.array([[30]], pa.list_(pa.duration("s"))))
    .append_column("rate", pa.array(numpy.array([1.5], numpy.float16)))
    .append_column("metadata", pa.array([[("note", None)]], pa.map_(pa.string(), pa.string()))),
    "arrow-types.parquet")
