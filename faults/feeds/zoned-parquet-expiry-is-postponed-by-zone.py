"""An expiry in a Parquet file that has its own time zone is shifted by --zone, so expired text is served for hours.

pyarrow writes timestamp[tz=America/New_York] with flavor="spark" (or use_deprecated_int96_timestamps) as INT96 in
UTC, and says in the footer's ARROW:schema that the column has a zone. The import refuses it as having "no zone; pass
--zone, such as --zone Europe/Berlin". The operator passes the column's own, America/New_York. Exit 0, and a quote
that expired an hour ago is served for three or four hours more. CONTROL=1 imports the same table, written without
that flavor.

Promises: P4, R18 (ambiguous dates are refused). r/importing does say that such INT96 "need --zone", but only UTC is
right for this file, and the file says so. Cause: ingest/source/columns.go zoneOf knows only Spark's keys in the
footer. arrow.go already reads ARROW:schema, but not a timestamp's zone.
"""

import base64
import os
import struct
import time
import zlib

from lib import ROOT, Cluster, add, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
# pq.write_table(table, f, compression="none", write_statistics=False, use_dictionary=False), with and without flavor="spark". The time is put in below.
SPARK = "eNptUttum0AQnaxSFEV+XcRKKOIhJqrUuHHVSHXlPAzYaeISJXYvNn6pkKHGrQMYcJy+5R/6Ef2LfkE/qnuJsVtlBLvD2XPmzIi9wUGTAj2gBy8o4YlGNRMAiHh3nvF1sUzLiB941HuCIbKPcWRJllWUQRIW1jIpZ3MrSdOkwfmH9PAJITz8uugdARz9rAPdZd4pGFoxiaPbgGpAa3VikFlYB08o5OduGd2Xa0DjwH50n83yqPgSlKATZrK2DSatsboGTIgpR/WO3rH3Lk3uDpRAW99nGrNlC1tkWVrScz23vS36m3/omqJvGUtRT+/Zv3c2qudrjf5AdGLv8Q2YadRwMLgevlVDGn/ISxkooo8q3iOu0JniOeIU3anEHAfxSiQu4qUENjuqI9cX2agq5XYfKztuLMHvG/7aB3E8ilfBqDefNFtxqOrzYn7lo6B+1V9/2JxPbuff/A+t6/Eo/Doctn4EK3HS8dd+zkDq/P/8umIJ331+HcrPzpXgc/CTmJPPeyHmlj6VqHsuRc600qsQrTnZWNXvPrZ2BoaVBfliGZXHkyw7DvI8XVl3UV7M0sR6ddo4aZywNr856oEF/zs3/OL/BbbeorA="
PLAIN = "eNptUstO20AUnVjBQiibSozlkSzkTSwhQUpQkQgKiztOKFAjSIAmzgZZsYnTBtvYDqFSP6F/0b9gwRew6Od02XkQJ0Vc2TN3zj3nPjRzAd06RngDb2xhhTkqVg2EkML/0gpb76dxHrCAg513GNy7CgNTsMws9yI/M6dRPp6YURxHNcY3sPGOEP3Z/W0+qQiXibOHdDUbhsGdhxlQqSq6MvaryOFscSznwWM+B8oMWAsek3EaZDdeXl13fn0wthA3TSEGaVrIwBVSVRHheTBDtZbWslZPDNYEwgpqamtEJZboZIksqgh6qqWWs0Tf/49elvSlHoSIatR6Li1Um3ON9rekKdYq2xAx9Ap0u+e9Azmv/qJ8FAbcOiDtC8AM6AiOAEZgjwRGKcAZd2yAEwEsdpAh2+Vev0hlt18zUzsU4PcFf14HYNAPZ17/dDKsN0Jf5mfJ3KKOhDpFf51efTK8m3xzLxvng75/2+s1fngzHmm583q0K3Tum3ptvvifv37yxbF1xvkMvOZzsnmP+dyiTiFqHwkRHRV6abw1mgxk/vZra4dINxMvvZ8G+fYwSba9NI1n5kOQZuM4Mnf3aju1HdJkj0h+6Ce7nQv2/v8BoLmktQ=="
spell = (
    (lambda t: struct.pack("<q", t * 10**6))
    if CONTROL
    else (lambda t: struct.pack("<qi", t % 86400 * 10**9, t // 86400 + 2440588))
)
data, written = zlib.decompress(base64.b64decode(PLAIN if CONTROL else SPARK)), spell(1893499200)
assert data.count(written) == 1
with open(ROOT + "/quotes.parquet", "wb") as f:
    f.write(data.replace(written, spell(int(time.time()) - 3600)))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:quote", "viewer", "user:ana"))
r = c.cli("import", ROOT + "/quotes.parquet", "--zone", "America/New_York", check=False)
say(r.text)
if r.returncode and "zone" in r.text:
    finish(False, "refused")
assert r.returncode == 0
sees = c.sees("ana", "quote")
finish(sees, "the quote that expired an hour ago is " + ("served" if sees else "not served"))
