# lift-of-shared-level-passes-others-lower-one

- **Found by** an independent check of sources and lifts, which a model ran.
- **How it showed.** Two feeds lowered a level that they shared, and lifting one's request went below the other's.
- **Cause.** A lower level was remembered only for a source that didn't have the present one.
- **Fix.** Every feed's lower level is kept beneath, until it gives up its claim.
- **Test.** `TestNoLiftGoesBelowWhatAnotherFeedHasLoweredTo`.
- **Cost.** None that is known.
