"""In a PDF's right-to-left text, brackets around digits or Latin words are out of place.

Cause: placeBrackets (ingest/extract/pdfdirection.go) knows only those beside right-to-left words.
It needs chromium, and a font with Hebrew. CONTROL=1 has a Hebrew word in them.
"""

import os

from lib import finish
from pages import served

words = "הפוליסה (אינה) מכסה" if os.environ.get("CONTROL") else "הפוליסה (15) מכסה"
text = served("<p dir=rtl>" + words, printed=True)
finish(text != words, f"served: {text!a}")
