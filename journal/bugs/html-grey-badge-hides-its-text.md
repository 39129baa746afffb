# Text beside a grey badge was left out

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** as a lost list, whose items had dark grey numbers or a "NEW" tag.
- **Cause.** Any dark grey box of the size of some words was a bar, unless `left` and `padding-left` set it aside.
- **Fix.** `right`, `padding-inline`, a greatest size and `isolation` are heeded. A labelled box is a badge unless it spans its parent or starts over the text. Asking for empty content would have served the text under "REDACTED".
- **Test.** `TestHTMLTellsABadgeFromABar`.
- **Cost.** A labelled grey bar of fixed width that is placed from the right is taken for a badge.
