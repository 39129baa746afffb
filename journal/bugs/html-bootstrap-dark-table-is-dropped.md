# Bootstrap's dark tables, shadow roots, and text under styles without effect were left out

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** A variable's `initial` was taken for a value, every template for unshown, and `-moz-calc` and an opaque mask for unknown effects.

**Fix.** Each is read as browsers read it. A shadow root with styles or slots is left out with a warning, since the cascade knows no scopes. Text beside a gradient's sidebar needs layout, and is still left out.

**Test.** `TestHTMLLeavesOutWhatIsPutAway`, `TestHTMLReadsAShadowRootOrSaysSo`, `TestHTMLReadsThroughStylesThatHaveNoEffect`.
