"""In a PDF's table with no rules between its columns, cells that stand closer than a letter's height run together.

Cause: splitLine (ingest/extract/pdflines.go) judges each line's spaces without the columns of the other lines.
It needs chromium. CONTROL=1 has more padding.
"""

import os

from lib import finish
from pages import served

control = os.environ.get("CONTROL")
rows = "<tr><td>Barn<td>Yes<tr><td>Shed<td>Yes<tr><td>Conservatory<td>No"
text = served(f"<table rules=rows cellpadding={12 if control else 3}>{rows}", printed=True)
finish("Conservatory | No" not in text, f"served: {text!a}")
