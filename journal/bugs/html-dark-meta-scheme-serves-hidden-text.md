# Black text on black is served if a meta tag names the dark scheme

- **Found by** an independent check of HTML's colours, which a model ran.
- **It showed** thus: A page names the dark scheme in a meta tag, and text in `light-dark(#fff, #000)` on black is served.
- **Cause.** From reading: `pickScheme` (internal/admin/importer/extract/htmlcolour.go:6) follows only the CSS property, so the light colour is taken.
- **Open.** Set `picksDark` from the meta tag too.
