# A node that almost fitted its memory slowed every search, in silence

Found by a model, at full size: the slowest shards' nodes took 1,500 to 5,400 major faults a second, and `picket status` was clean.

**Cause,** by reading. Memory went to the largest segment first, text and all, so the smaller segments' lists, which every search reads, got none. A sweep drew all that was left through a page cache
that couldn't hold it, every 15 s. Each miss was a page fault, which keeps one of two cores from all other searches. `memory_pressure` stays at 0 while there is a copy to give back.

**Fix.** Texts are left out first, and read without holding a core. There is no sweep that can't fit. The node counts its faults, and warns ([the decision](../warm-and-almost-fitting.md)). It has yet to be timed under a memory limit.

**Tests.** `TestWhenMemoryIsShortOnlyTextsAreLeftOut`, `TestASearchLeavesItsCoreToReadTextsThatMemoryLacks`, `TestANodeThatAlmostFitsSaysSo`.
