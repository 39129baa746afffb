# upgraded-replicas-disagree-on-held-copy

**Found by** a pass over the journal's own list, which a model ran.

**How it showed.** Under 0.1.1 a retraction reached a kept copy. After the upgrade, replicas that replayed the entry left the copy alone, so they disagreed with one that had applied it, and `status` mostly passed.

**Cause.** The rule that no command reaches a copy applied to entries of every protocol.

**Fix.** It applies from protocol 3 on. All replicas then agree that the copy is lost, and `status` names it.

**Test.** `TestAnEntryOfTheSecondReleaseReachesACopyAsItDidThen`.

**Cost.** None. Replicas that have already diverged under 0.1.2 are not brought together by this.
