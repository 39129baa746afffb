# A badge with a symbol hides the line beside it

- **Found by** an independent check of bars and badges in HTML, which a model ran.
- **It showed** with a dark `::before` of 48 by 20 pixels that had three stars at the right edge, an arrow in the margin, or "NEW" at
  `margin-left:calc(-48px - 8px)`. The line beside it was missing. No browser was used to view the pages.
- **Cause.** `isBadge` (internal/ingest/extract/htmlcover.go:82) takes only letters and digits for a label, and asks for a label
  even where a margin puts the box wholly outside. A margin in `calc()` or per cent counts as 0.
- **Fix.** Arrows and dingbats count as a label, and a margin in a `calc()` that only adds and subtracts lengths is computed.
- **Test.** `TestHTMLKnowsABadgeByASymbolOrACalculatedMargin`.
- **Cost.** A grey bar of stars that is placed from the right passes for a badge, as one with letters does.
- **Left.** Other signs, and margins that can't be computed, still hide the line: a bar may be made of blocks, or be centred by per cent.
