"""In a PDF's table whose rows share one frame, as on an invoice, two rows can be served as one.

Cause: two lines that are drawn a column at a time are taken for cells that wrap (isListOfRows in
ingest/extract/pdftable.go). It needs chromium. CONTROL=1 rules each row.
"""

import os

from lib import finish
from pages import served

control = os.environ.get("CONTROL")
rows = "Roof<td>10<tr><td>Wall<td>20" if control else "Roof<br>Wall<td>10<br>20"
text = served("<table border=1 cellpadding=4><tr><td>Item<td>Sum<tr><td>" + rows, printed=True)
finish("Wall | 20" not in text, f"served: {text!a}")
