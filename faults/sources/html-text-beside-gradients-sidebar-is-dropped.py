"""HTML text beside a sidebar that a gradient draws is left out, with a warning.

Cause: nothing is laid out, so any of a gradient's colours may lie behind any letter (isLostInGradient in
ingest/extract/htmlgradient.go). CONTROL=1 has a pale sidebar.
"""

import os

from lib import finish
from pages import served

control = os.environ.get("CONTROL")
ground = f"linear-gradient(to right,{'#eee' if control else '#222'} 200px,#fff 200px)"
text = served(f'<p>Fire is covered.</p><div style="background:{ground};padding-left:220px">Hail is too.</div>')
finish("Hail" not in text, f"served: {text!a}")
