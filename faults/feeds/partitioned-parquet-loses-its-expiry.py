"""The expiry of a Parquet export that is partitioned by expires_at is dropped without a word, and expired text is
served for good.

Spark, pyarrow and DuckDB move a partition's column out of the files and into the path:
export/expires_at=2020-01-01/part-0.parquet. `picket import export` is refused with "name files of other kinds one by
one". That exits 0, with no expiry and no warning. A partition such as deleted=true is passed over likewise, though
the same column inside the file is refused as unknown. CONTROL=1 has the column in the file.

Promise: none to the letter, since the manual doesn't mention partitions; the spirit of r/importing, where no column
that may end a document is ignored unasked. Cause: ingest/source/parquet.go never looks at NAME=VALUE parts of the
path.
"""

import base64
import os
import zlib

from lib import Cluster, add, finish, port, say, write

CONTROL = bool(os.environ.get("CONTROL"))
WITHOUT = "eNptUl1rwjAUvQ2uyPA1pYEiebFP6rqBIEMfbv1CVjcrGxt7K1rUzbW1rXPsf22/ZT9nSSrOh11IcnLuycmBZIqzSwq0Sqt1SgTQqW4BAJFDOxPzdhfnoWh41PtHIdH9KuRKxbM8iBYZ30X5esOjOI6atMQ6LTD1bL4K3wJaAlqpEZOsFzXw5Fm1LeXhR34gDMIsVrfBohVW04FJLRWs0Tf6dnlsiQBACXSMc6YzW6U4ESsnJU+N1PZO5O2j3PjWDGKXxQLMMis4m909Xhf5zB/tQlZriaJ8LOoGcY/uEoeIS+ypFrou4kSCHuJYEX8rFrBAar59EaZtAQbDgSKVyQCPJa9yneenlaO2k0+p99H1pf8IcY79g9nxkP+g8o3wNCrKiILcvBb+/iFFtwsmT4J0uwvzxjxJGkGaxnv+HqbZOo74VavpNB1WFw8g3+BLA5iKf/ELaAFxEQ=="
WITH = "eNptUttKw0AQ3S41SOmjG7IQJC8NCFqrIGipD5O2lmrUpnjDFwltaKs1aZPUit/kN/hNfoKzu9ZE6JDsTs6cOWc2bA/6B4ywbba9yygmGtNMQggVb2ED1/kiSgMsuMxdwxDZzTiwJMtKUj8cJtYiTCdTK4yisIr8Lba1pvGuQwgrcveIGFoyGAevPtMIK1eoQSfDCnEFU34W0+A9XQEUgVLwPpvEQfLkp5WyO0VYp9zkDZuYrMwrGuFCgiGqt/SWvdk10RtbSUMvcY3bcoAcWRpIeqzHtpujH/+jU0XP2cumul63vwpZ186qR/8u6NTexI1w0yhDv399X1dHNT7pvoiTEWB4oOICYAnOCM4ARtCUJXAcgEuRNAG6Esh2UCXnOBMRa3MkpEWhqUgvGX/lA/D4MF76D+fTwcHJeKjwjvBF/84f8+oZlYR8+6wtReRQ7UxK+Dk11KqpcT4E3wPHE/OizgBav+Z/Td6t92uWOzoIawSnL0rfy897Sgxr5sfzRZDuDWazPT+Oo6X1FsTJJAqtw6NqrVrjDbwf6iH3+Pd7eK1/AFjml78="
path = write("export/part-0.parquet" if CONTROL else "export/expires_at=2020-01-01/part-0.parquet", "")
with open(path, "wb") as f:
    f.write(zlib.decompress(base64.b64decode(WITH if CONTROL else WITHOUT)))
c = Cluster(port(11000), "--shards", "1", "--replicas", "1", "--store-replicas", "1", "--gateways", "1")
c.perms(add("doc:quote", "viewer", "user:ana"))
r = c.cli("import", path, check=False)
say(r.text)
if r.returncode and "expires_at" in r.text:
    finish(False, "refused")
assert r.returncode == 0
sees = c.sees("ana", "quote")
finish(sees, "the quote that expired in 2020 is " + ("served" if sees else "not served"))
