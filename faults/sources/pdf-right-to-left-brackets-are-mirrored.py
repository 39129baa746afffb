"""In a PDF's right-to-left text, brackets are mirrored and go with the wrong word.

Cause: inReadingOrder (ingest/extract/pdfdirection.go) orders letters and words, but not punctuation.
It needs chromium, and a font with Hebrew. CONTROL=1 has no brackets.
"""

import os

from lib import finish
from pages import served

control = os.environ.get("CONTROL")
words = "הפוליסה אינה מכסה" if control else "הפוליסה (אינה) מכסה"
text = served("<p dir=rtl>" + words, printed=True)
finish(text != words, f"served: {text!a}")
