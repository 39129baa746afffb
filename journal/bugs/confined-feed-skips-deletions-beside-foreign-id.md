# Beside a foreign id, a confined feed applied no expiry or deletion

**Found by** an independent check of clients and connectors, run by a model.

**How it showed.** One line had an id outside the key's prefix. The feed's own deletions and expiries in that batch were refused with it, each night.

**Cause.** The import asked only whether ids that are named as its own lie outside, and a refusal skipped the pass for expiries.

**Fix.** It asks about every line's id, leaves out the foreign ones and names them. If the gateway still denies a write, as for a foreign row or `moved_from`, the import applies its earlier expiries before it fails.

**Test.** `TestAConfinedFeedsExpiriesAndDeletionsApplyBesideWhatItMayNotWrite`.
