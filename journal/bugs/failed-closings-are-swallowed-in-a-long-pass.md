# Failed closings went unsaid during a long pass

A model found it.

**How it showed.** Walks that failed beside an import were reported only when that had ended. By reading: one held row also ended a write of closings after its first batch, and the file id that means none counted as an identity.

**Cause.** Only a pass's outcome was printed.

**Fix.** The loop warns at once. All batches are sent, and that id is passed over; neither has a test of its own.

**Test.** `AFailedClosingIsToldAtOnce`, in `e2e/connect/moves_test.go`.
