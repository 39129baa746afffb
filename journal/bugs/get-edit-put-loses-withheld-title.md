# An edited copy lost a title that was withheld for a moment

Found by an independent check of loads, run by a model.

**How it showed.** The put was acknowledged, and the title and metadata were gone.

**Cause.** Nothing in the document said that it lacked them.

**Fix.** Such a copy has `incomplete`, and a put of it is refused.

**Test.** `TestACopyThatLacksItsLabelForNowCannotBePut`.
