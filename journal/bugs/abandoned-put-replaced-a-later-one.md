# An abandoned put replaced a later one

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A bare put waited 0.1 s for its vectors. Its caller gave up behind a proxy that kept the connection, a newer text was acknowledged, and the put then replaced it. It was listed as something that no system can mend.

**Cause.** Bare puts of one document took turns: one that was overtaken got a newer basis if it had been quick, on the guess that its caller still waited.

**Fix.** A bare put gets no basis newer than the store's point when it reached the host, like every other bare write. That removed the guess, and the check that such a put lifts no expiry or retraction. The cost: of bare puts of one document that overlap, all but one may be `unavailable`. Our clients repeat them unasked.

**Test.** `TestAQuickBarePutLiftsNothingThatWasClosedSinceItArrived`, with a newer text. Two unit tests of the removed code went with it.
