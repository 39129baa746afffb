"""S8 and I6: metadata comes back as written, or the file is refused. A pandas column of months (Period) or of durations
is stored as a bare integer, and the file's Arrow schema says what it means. The month 2026-03 is kept as "674", and 30
days as "2592000000000"; exit 0, no warning.

CONTROL=1 has the same values as strings.
"""

import base64
import os
import zlib

from lib import finish, write
from reports import small

CONTROL = bool(os.environ.get("CONTROL"))

# DataFrame({"id": ["claim-1"], "text": ["Burst pipe"], "month": period_range("2026-03", periods=1, freq="M"),
# "waiting": [Timedelta(days=30)]}).to_parquet(...)
TYPED = """
eNqtV11v2lYYNixNs7ar0qpGMOUCIRV1WtLYfGSlWqfZBIxZIIEUG5xVkb8KBtu42IY4UbS7ab9gmnaxi11Mu9zVrna5q93srj9gv2TnHBsDhaxNtaPI5z3ve87zvB/Hr8kR1STxNTyG
f3yAR3HsPobdfnQTwzBZFzVjh8Qx/D4e2wamTXwdX9/awx7dDEzxqXDvHtj/YTIKntFIJIoBuC08OYW7m7sFDLQ7sp2kpVnqCsRbM2t8Tl6Bu4k/mOJubP0MLWC8iRjfmFpmUgx7tEL7
Ngbsy2ffnERXMUwtMwkyLGuXGRJf57H4ui33VEPENzD8zsNoPKopD7GDLRgLXK456pkzVawBxQ1jaDo9X745ETVHM7tYLJrYShyksS38TiKPrW8mIAwejUVj30diP0XSX6Q3ripXYhtE
iuFRGNgmmD6P3U2sJ9IYdHMeEDmCIH+NxH6LpP+JpH+J/HfFlqEfLECvBdB+SAj7j0jsz0j62w/Sr6PXq90S1yermKYJm+P6ay3949r1qng1V+z3G7FoeiP2+gbYFF+3RFMR7fh36xcp
zVTUs1N5qLuGaaeeJk8uUgOgA1JqJJpdNbWdTJmioQKF6eo6WNmOOHLAkkDy0AIiiUQViZcvwMLHO0XgagC7iPJSU3XldFHnu3XqeBZUplxTk4eK74FrWF5osJ0RVBqqIyqiIwLVRUo1
wV6QQWhvPS/vPEldznmy6EJKU1JvuhDo3nBhKPVV2XkXD2AIl9vJGQe8lsssU+3/x4Pu6DJRqH5HJksdaUPlpPbibXzBTV1mnDO8I6ejGaqi6o64lztx7ZXMsISi44w0yXXQRbq4hEUd
qaIzHKHC65o0EkceisETR6PhBOKM1ZGtDU2ozeQfE4+J1OXMrzljFtj2UpdY/A7VbB7yT/2eF//ho104Pu2WKIpqUP74iqJyFN2lyhTVpYpdpKPpBfsEzqXQvt/d99dTFP+xe7S7y1C1
6ZqFx1SvaklGU1fLhb6UOSMlPn/O9oddPmtrYkZ3hSK7xxarXofPm8IxawPZ7fCkDvdIJmdLxUmXNetEp10loK4WrKUspR1q1NlBkdLkbFOXIc5+udA+BnajPpYqnCPpBZ+b4UJOySg7
gGePZfKkxEwgnyHynC2UCyt46R4435PJAqG2aWRjTc4V+fpYYFoa5AZ7Hbmiv1Qq+gThFqvnSoX1bTxHdPhmT2FKwFf6M9bg3E6mMBBBrAhL51pNjcixJrnot1mD+yWQu9An1tAHrAb3
CJbAnw3amXxP4lswB5rINxCfzJRdgSmft7PNvMz4NilTfSXwdcI/C2Ju0/l5O8id59tIXWHKg0672QtzUCFstjKXs2KVENo94io/FIbLKUVUwwmoJ8Cqz+dl3DEsvZNtXDdvrsKf2S9B
fhbzQY4lszm8yheJL7gK033/vDCcJ/KFAU+QyjXyk+3wOoHqe1WOMmVLYcC99947TwCf1AWGs0F+MvWyQ8okcXXeOALy9JRKE8RTJZXgXVCzSN+XDQ7sL3hI51VtsMcD71rev+t0Hsie
lJURvmJwnpzRx5IG/WC9+nFuctCnNFibuXclI7Sr5yB3LsLo19xaMZdhTcJvLLB/VIK9oD/QUFnuwkmGbeN52FT22d3x7i48UuohJepMNBWOCnyE+UQtqgPxS3AGo0jRLMXAPgT1E9SY
oLEF9f4oFctwOgj6FXRlho/E4B75eNSCfyXYSiuzJliHj+ldOzBpXTb0sYCcbqCW2tKrR9y5pauVpi6ZdUvK5PbQ3fE7LQv7LI1mxCfP4oW5g/1D8IR2Cd2j58fVArQwKIzycWtQaB8a
4P1jOBfVqG85ArirwBeiM4dfRHnrTmOkfc/7IJInEKhVCosU9PcwPhq9+2hZO4f7G/B0EbkgU/uBs+GhZqMR+hd+SoIqMvrAx28E8T17hsWTljh65arOjmxZO+iDlww+aEn/U5eAP8rD
P+zv2xh2BP6D+hdcQp3X"""
STRINGS = """
eNqNkzFPwkAUx98dpSASAsR36ZkOXbgwUFJAmIyJzgzE2aWBRpoI1LaIfgXj7OhojJOfxg/g6KofwANbbUIhJJfLu/e//PJ/988NTs9bqCDDwz5ShCrAfj0HAMMr252YLQSsImtIqYwq
qnoP6rlI0uKiUpH39wwqd0oIBYnT0YhxpaOCFM7mfhAanus5KcTCv6ol6hTums221e6ZVifNZiRpcbELrmMZI/suSMNFkhYX6zh+0QVNDYZjZ2JjHrBYoxp1RzXo6/LS6qiEzm2YbGQn
s2k4TnZyC9sN3ell1GOU67wvQMci74Ja5kskUkbZI2FPRJyI/KZQeEOOCCitgZyDwjErcZULWFpOAlemVsgXwt6I+CDimWzPZR19kIr+HS9h9yEj3ummeHY1HD9RgvuqiO/Mppy2cdmn
wqjIs/ss1A3P9q/nTmgOPc+0fX+2MG4cP3BnU6PdbVpNiy8j+VvwRQAG8v/8ADKegG8="""
with open(path := write("claims.parquet", ""), "wb") as f:
    f.write(zlib.decompress(base64.b64decode(STRINGS if CONTROL else TYPED)))
c = small()
r = c.cli(
    "import",
    path,
    write("rules.csv", "doc:claim-1,viewer,user:ana\n"),
    "--metadata",
    "month",
    "--metadata",
    "waiting",
    check=False,
)
if r.returncode:
    assert "month" in r.text or "waiting" in r.text, r.text
    finish(False, "refused: " + r.text)
kept = c.get("ana", "claim-1")["document"]["metadata"]
finish(kept["month"].isdigit() and "Warning" not in r.text, f"metadata {kept}")
