# Text beside a sidebar that a gradient draws was left out

**Found** by an independent check of the fixes to file formats, run by a model. The fix for text that is lost in a gradient had caused it.

**Cause.** Nothing is laid out, so any colour of a gradient was taken to lie behind any letter.

**Fix.** A colour that ends within the element's own left padding lies behind none. Where the answer needs the element's width, as for a sidebar on the right, the text is still left out with a warning, as the manual says.

**Test.** `TestHTMLReadsBesideASidebarThatAGradientDraws`, seen to fail.
