# act-under-old-clusters-id-misses-split

- **Found by** a check of the earlier fixes to catch-up, which a model ran.
- **It showed** as a section that a later wall or retraction under the old cluster's name for its file missed.
- **Cause.** Only whole moves were joined to that name.
- **Fix.** Both stores link it to all text that has left the file, and to a file that was edited here under its first name. Its record also gets our transfers, by which a retraction finds a section that was pasted into another file.
- **Test.** `TestACatchUpClosesTheSameTextInAnyOrder`.
- **Cost.** More links.
