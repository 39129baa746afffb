# moved-sentence-without-space-after-mr-sheds-wall

**Found by** an independent check of moves, which a model ran.

**How it showed.** A sentence lost its walls when it moved and "Mr. Quillon" became "Mr.Quillon".

**Cause.** Only one spelling was cut at the title, so they shared no core.

**Fix.** A sentence also has the cores of its spelling with the space.

**Test.** `TestAMovedSentenceMayGainOrLoseTheSpaceAfterATitle`.

**Cost.** Either half of such a sentence can carry a wall, as with the space.
