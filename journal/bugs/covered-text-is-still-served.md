# Covered text was still served

A name was served from behind a picture or a labelled white box in Word, and from under an HTML box that was wrapped, fixed or an `::after`.

**Cause.** Only filled shapes, and absolute siblings, were known as covers.

**Tried, and kept.** In Word, a picture or pale box of text covers if it is a strip of up to 30 points on the first line of its paragraph. In HTML, a dark box covers if it is in wrappers that hold nothing else, is `::before` or `::after`, or is fixed, empty and away from the top.

That left [taller pictures and distant boxes](text-behind-tall-picture-is-served.md).

**Tests.** `TestWordTellsDecorationFromACover`, `TestHTMLTellsDecorationFromACover`.

**Cost.** A strip of picture placed over a line on purpose, such as a small signature, costs that paragraph, with a warning.

Found by a model that tested the file readers with the script `covered-text-is-still-served`.
