# One of three equal keys was crowded out

- **Found by** a model, with three keys that each kept 100 searches under way.
- **It showed** as one key with a seventh of another's answers, and half of its searches refused, for good.
- **Cause.** The regulator took the key that queued first for a flood, and cut it to its least share. Nothing compared what the keys got.
- **Fix.** No share is cut below 0.85 of what another key keeps at work. [An equal part](../an-equal-part.md) has the options.
- **Test.** `TestNoBusyKeyIsCrowdedOut`, in which the least-served key had as little as 4% of another's answers.
