# A facet was said to be partial beside puts

Not reproduced.

**Found by** a model, as a lead. On two shards with 72,000 chunks, beside 500 puts a second, none of 80 searches with a facet was `partial`. Nor was any of 54 beside as many patches,
once [those](steady-patches-make-searches-partial.md) were mended. Nothing forced a search to be divided.

Beside puts, the totals are short without `partial`, as is expected while new versions wait to be indexed.
