"""B1, promise 9, I13. A retracted remark is served again when the field beside it changes: after a long label and one
space (a Word tab), before such a field, or as a cell of two words. CONTROL=1 edits another paragraph.
"""

import os

from lib import finish
from reports import docx, imported, para, small

CONTROL = os.environ.get("CONTROL")
S, TAB = "Hollis started the {} fire himself and the police should be informed", "<w:r><w:tab/></w:r>"


def files(state, more):
    def intro(n):
        return (
            f"Report number {n} describes the inspection of premises {n}, which took place on a dry "
            f"morning in the presence of both parties and their advisers.{more}"
        )

    return {
        "label.docx": docx(para(intro(1)) + para(f"Claim 17 of March, now {state}", TAB, S.format("shop") + ".")),
        "after.docx": docx(para(intro(2)) + para(S.format("barn"), TAB, state)),
        "cell.html": f"<p>{intro(3)}<table><tr><td>Claim 17<td>{state}<td>Hollis schizophrenic</table>",
    }


c = small()
r, got = imported(c, files("Open", ""))
for name in got:
    assert "Hollis" in got[name][1]
    c.cli("retract", "in/" + name, "--chunks", "1", "--version", "1")
r, got = imported(c, files("Open", " Noted.") if CONTROL else files("Closed", ""))
assert all(got.values()), r.text
back = [name for name in got if "Hollis" in " ".join(got[name])]
finish(back, f"exit {r.returncode}; the retracted remark is served from {back}")
