# Text beside a sidebar that a gradient draws is left out

A limit, which the manual names. A fix was built, and undone.

**Found** by an independent check of the fixes to file formats, run by a model. The fix for text that is lost in a gradient had caused it.

**Cause.** Nothing is laid out, so any colour of a gradient is taken to lie behind any letter. The import warns of it.

**The attempt** passed over a colour that ends within the element's own left padding. An independent check of that, run by a model, got black text served on a black
sidebar in five ways: positioned text, `background-origin`, `background-position-x`, an overridden padding, and `dir=rtl`. Only a layout can tell, and a leak is worse than a warning.
