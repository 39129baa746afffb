# A child of a shadow host that fits no slot was served

**Found** by an independent check of the fixes to file formats, run by a model. Browsers hide it.

**Cause.** Any slot made the reader take all of the host's children.

**Fix.** `readShadowRoot` returns the names of the slots that its markup shows, and a child is read only if it fits one. No slot is then no special case. A slot that only the root's own style sheet hides is still taken as shown, and the page has a warning.

**Test.** `TestHTMLReadsOnlyTheChildrenThatFitASlot`, seen to fail.
