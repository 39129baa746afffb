# Covered text was still served

Open. Mended in part. A name was served from behind a picture or a labelled white box in Word, and from under an HTML box that was wrapped, fixed or an `::after`.

**Cause.** Only filled shapes, and absolute siblings, were known as covers.

**Tried, and kept.** In Word, a picture or pale box of text covers if it is a strip of up to 30 points on the first line of its paragraph. In HTML, a dark box covers if it is in wrappers that hold nothing else, is `::before` or `::after`, or is fixed, empty and away from the top.

**Still served.** Text behind larger pictures, those placed on the page or on later lines, and VML pictures and labels; text under an HTML box that lies elsewhere in the tree. Nothing is laid out, so these can't be told from logos, signatures and banners.

**Tests.** `TestWordTellsDecorationFromACover`, `TestHTMLTellsDecorationFromACover`.

**Cost.** A strip of picture placed over a line on purpose, such as a small signature, costs that paragraph, with a warning.

Found by a model that tested the file readers with the script `covered-text-is-still-served`.
