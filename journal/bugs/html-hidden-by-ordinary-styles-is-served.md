# Shut accordions, drawers and the backs of cards were served

**Found** by an independent check of clients and connectors, run by a model. It compared twelve styles with Chromium. It also found the cells of a dark table left out.

**Cause.** Logical properties, a grid's tracks and several others weren't read. `initial` was taken for a variable's value, and an invalid value undid a valid one.

**Fix.** Logical properties stand for their physical ones, `initial` gives the fallback, and `mayBePutAway` doubts the rest.

**Test.** `TestHTMLLeavesOutWhatIsPutAway`.

This is still a list. A property that Picket doesn't read hides nothing, since to doubt each such property would leave out most real pages.
At first any empty track of a grid was doubted, which dropped the main column beside a shut sidebar. A check of the fix found that.
