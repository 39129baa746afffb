"""docs/importing.md takes numbers as ids. A file that DuckDB writes with PARQUET_VERSION v2, with unsigned 32-bit ids
from 2^31 on, is refused. The message names the cause and a way round it. CONTROL=1 has the same rows without that
option.
"""

import base64
import os
import zlib

from lib import ROOT, finish, write
from reports import small

CONTROL = bool(os.environ.get("CONTROL"))

# COPY (SELECT (3000000000 + i)::UINTEGER id, 'x' AS text FROM range(3) t(i)) TO 'claims.parquet' (PARQUET_VERSION v2)
V2 = """
eNoLcAwyFGUQNRA10RFlE+UCYjYGBokYJgYGBjbGBgEO5oYfTWvFQFwwACrVEzUCKeWBKBWPQCiFq2KoqKgQZZG0MWWQ4E0pTc5OSYovTs5IzU0UZWEQZVJlkmDKTFGVYhDlATJZSlIr
SlQZGMTYJGUkddQYZESZJEW5JEFKRJnE2MSCxMLUOGzMGDRYmOIubJJgYQCSgoJAO0BKeSSBCGIEWHGAWIhanI0EYwUQiTFogGmwYrFFjGJsahxiqxgZNFRdgE5ycVIoSy0qzszPUygz
1DPVM1TQSCrNzElRSDZNNExKNdCU1JFhYAAihpNAHAAMJQDm0TJ+"""
V1 = """
eNpNkDtqw0AQhv9dxOLCLhyYRRtUqIjEOggRFUqlJka4CC6ED5BgPcAiL4gf6Bwpc4zcIl2O5NGmSGD+mYH55sFUd5uMQFdkE1KcKFLARSkBKIGHny/BkiyuXVP6D6LqFxLshz9H0hQ5
/Fl7bJ7a+nHf7LqXLXkgGUlf9m10CZpy6h264RABWpnAJDECbiSYESGplV7p+3hS3MJ643bfG2+Zz3nDiE4d6kY4eK2reFP4YmDTsC46WH8IreKJ/hSwUcknlcvw1L3v+7fX8JSleZqF
tj72z23Y5Nus7m4WJgkANnyzKv7OGeinM2s="""
with open(path := write("claims.parquet", ""), "wb") as f:
    f.write(zlib.decompress(base64.b64decode(V1 if CONTROL else V2)))
c = small()
r = c.cli("import", path, write("rules.csv", "doc:3000000001,viewer,user:ana\n"), check=False)
finish(not c.sees("ana", "3000000001"), r.text.replace(ROOT, ""))
