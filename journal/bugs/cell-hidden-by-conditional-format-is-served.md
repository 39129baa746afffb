# cell-hidden-by-conditional-format-is-served

**Found by** a model.

**How it showed.** Cells that a conditional format hid or struck out were served, and so were the figures behind icons.

**Cause.** Conditional formats weren't read.

**Fix.** No rule is worked out. Every cell under one that may hide, replace or strike its value becomes a gap, with a warning. So a list whose finished rows are struck by a rule loses its open rows too. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestACellIsReadAsItIsShown`.
