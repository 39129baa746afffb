# A test failed now and then with "context canceled"

- **Found by** a run of CI.
- **It showed** as one failure of `TestContentStaysWhileItsRetractionIsADebt`. Sixty repeats on another machine passed.
- **Cause.** testify's `Never` calls its condition on another goroutine, and returns on time without waiting for it. That call used the test's context and asserted on its error, so it failed if the test ended first. On a slow machine `Never` could also pass without one finished call.
- **Fix.** All seven uses call `watch.Never`, which stays on the test's goroutine and looks once more after the span. Spans and ticks are unchanged.
- **Test.** The linter forbids testify's `Never`.
- **Cost.** None.
