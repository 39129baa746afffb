"""Partly mended: vectors of 16-bit floats load. A column of such numbers is still refused as metadata, though
docs/importing.md and the message itself say that numbers are taken. CONTROL=1 leaves that column out with
--ignore-column, and loads the 16-bit vector.
"""

import base64
import os
import zlib

from lib import ROOT, finish, write
from reports import small

CONTROL = bool(os.environ.get("CONTROL"))

# pyarrow: id "claim-1", text "Burst pipe", vector (64 float16), rate (the float16 1.5)
FILE = """
eNp9k81u00AQx2cnKye0VdQPZuWtfPClqxQlVYsI4hBFooeKQw4Vb2CFlWopaYzjFg4I5dgnQJw4Io48DOIBeIaeEELMbmz64YDkXY9n1r///D3y6fOXRyRJ0e6IkGAbYL3TBIDxJEmn
vSMC2ibV5dImBRRET6HTLEthFWxt8fkHMfKOQiAwLqK4wrWfrHHh+CKfF3GWZnYFce2mGt6KV3AltSouShgwy9CjLi1ECQsRBm4p6JSRh+y8kLw3fmeiwfeFaIiFqOOG91vj94dueZqP
6i3pd30Ig/n4zE4TagFt7GGI6as9GEV8yD/Kwr4tykQfw+DSjotZzirBaOBSMpSTdF4Q49rcEoZNO7FTe15MfjnEMifzpLA+oVBHemQgog3dh2BTOz1CheqDUJ+EGZrWv8aku8wCJwRs
0X2ntg60AefnNtB37JFfhPoqzA9hPov/T6qOfngH3V6in5XuvePKJystRNn9TzTfcfUcaxL7Bt/rEz/RuyrLr+UNMPhKmI/SXDdWz7NOrdpW36RC01LXEjpxluSvL2zRG2dZL8nz2Zv4
0ubzdHYeP+4fHB4cajfevxdoBpzyr/UHfZKCJQ=="""
with open(path := write("claims.parquet", ""), "wb") as f:
    f.write(zlib.decompress(base64.b64decode(FILE)))
c = small()
r = c.cli(
    "import",
    path,
    write("rules.csv", "doc:claim-1,viewer,user:ana\n"),
    "--ignore-column" if CONTROL else "--metadata",
    "rate",
    check=False,
)
finish(not c.sees("ana", "claim-1"), r.text.replace(ROOT, ""))
