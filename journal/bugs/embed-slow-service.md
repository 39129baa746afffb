# With a slow service, every import failed

- **Found by** an independent check of the release before, which a model ran.
- **It showed** as a failure after 60 s, each time, with a service that embeds ten texts a second.
- **Cause.** Calls were always of 256 texts, with a fixed minute.
- **Fix.** A repeat goes on from the vectors that came, calls under way aren't cancelled by another's failure, and calls get smaller while the service is slow or limits the rate. A put that gets only part of the way in its time is `resource_exhausted`, which an import repeats.
- **Test.** `TestACallThatTakesTooLongIsMadeSmaller`, `TestARequestThatRanOutOfTimeGoesOnWhenRepeated`.
- **Cost.** A silent service now holds a put for its four minutes, not one.
