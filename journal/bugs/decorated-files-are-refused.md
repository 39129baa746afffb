# Decorated files were refused

Found by a model that tested the file readers with the script `decorated-files-are-refused`. A Word letter with a band in its margin and a page with a dark bar were refused, and a list with drawn dots lost its items.

**Cause.** Any shape placed on the page was taken to reach all of it, and any dark HTML box to cover all its siblings.

**Fix.** A Word shape within the narrowest margins covers nothing. An HTML box covers nothing if it is at most 16 pixels wide, or if margin or padding clears it. An unknown colour on a pale ground is taken as shown. The shorthand `font` now sets the family too; under a Symbol parent it gave Greek.

**Tests.** `TestWordTellsDecorationFromACover`, `TestHTMLTellsDecorationFromACover`.

**Cost.** One or two letters under a box of 16 pixels are served. A filled shape placed on the page within its text area still costs that page.
