"""In a PDF's table with no rules between its columns, cells run together if they stand close in every row.

Cause: splitLine (ingest/extract/pdflines.go) takes a narrow space for a gutter only beside a wide one in another line.
It needs chromium. CONTROL=1 has more padding.
"""

import os

from lib import finish
from pages import served

control = os.environ.get("CONTROL")
rows = "<tr><td>Conservatory<td>Yes<tr><td>Conservatory<td>No"
text = served(f"<table rules=rows cellpadding={12 if control else 3}>{rows}", printed=True)
finish("Conservatory | No" not in text, f"served: {text!a}")
