"""I6, B6: inconsistent Parquet is refused, and so are two columns that give one field. Two columns of exactly the same
name are not: the last one silently wins. Here the first expires_at is 2020-01-01 and the second 2035-01-01, and the
expired claim is served. The files are pyarrow's, by table.append_column("expires_at", ...). CONTROL=1 has only the
first column.
"""

import base64
import os
import zlib

from lib import ROOT, Cluster, add, finish, port, say

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")

TWO = """
eNoLcAwyFGUQlROV0xFlAjLYRNlkGBgYmECYkRVIJuckZuYCJcxEzbCoEASSjnkKqRUFmUWpKQpgxXpARSKiIlhUh7kzMOCU3BsDlGSRjDFlkGArTs5I
zU0U5WAQ5VFlkmDKTFFl8AGpBHNZSlIrSmACTEABLoj1xfGJJao8Pjm4hcWYJGUkfdQYZER5JFXZGCRBJosCRcVcxFzUODxlREGuY2KwEeOSZJNUA7sL
STHYXrDyGLEYNR8k5UooypkgypGsB2uyErNSW8GI0KVJpJ5H2PSITWESY1LjAFIMGgoFiUWFpakluskFBbqJRUX55QplqUXFmfl5CkamegZ6BpKgoIIj
hlRGBoYAYLQDADzRTIQ="""
ONE = """
eNptkd9KwzAUxk/DDGP0RtiJC5QRhAYFV6awXYzeDAZD6MXwwquBlC5gYX9qWnWP5DP5NJ6mDDsYJCfJl9+XLyGr+csjAg5x+ICMJhx5AACs7t4V1Wyb
5jvamOL0AnFNdb5X5ljk1myUgyOC+ti/QL8uAbAjkwkMeJm9m12KHNAP2YDlmxCSmnTLTmWO1UlgJPSahPItrUI/2ZIsmAxkrCFAX4YcZH0EkioWYqG7
zwFlkxVi0ZNcaneBFuwCHL4Wa5208NsznDV4K96ZZmKmf7x/1/3JI349wXSXBrhTRWo/Pk01yopilFp7+FZfxpb5Ya+eJtE4GsuY3tc0uPEAVvQXf/sa
PJI="""
path = os.path.join(ROOT, "claims.parquet")
with open(path, "wb") as f:
    f.write(zlib.decompress(base64.b64decode(ONE if CONTROL else TWO)))
c.perms(add("doc:claim", "viewer", "user:ana"))
r = c.cli("import", path, check=False)
say(r.returncode, r.text)
finish(c.sees("ana", "claim"), f"exit {r.returncode}; served: {c.get('ana', 'claim').get('document')}")
