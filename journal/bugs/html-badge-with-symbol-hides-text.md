# A badge with a symbol hides the line beside it

- **Found by** an independent check of bars and badges in HTML, which a model ran.
- **It showed** with a dark `::before` of 48 by 20 pixels that had three stars at the right edge, an arrow in the margin, or "NEW" at
  `margin-left:calc(-48px - 8px)`. The line beside it was missing. No browser was used to view the pages.
- **Cause.** `isBadge` (internal/admin/importer/extract/htmlcover.go:82) takes only letters and digits for a label, and asks for a label
  even where a margin puts the box wholly outside. A margin in `calc()` or per cent counts as 0.
- **Open.** Count any visible sign as a label. Take a box for a badge if its negative margin is at least its width, or can't be computed.
