# Garbled or truncated postings ended the node

- **Found by** a check of the fixes to search, which a model ran.
- **It showed** as a panic or a SIGBUS in a search that read the damage before the scrub did.
- **Cause.** Searches and erasures trust the lengths in a mapped file, and nothing caught their faults.
- **Fix.** They run under a guard. A search that trips is refused, and so goes to another replica. Its state is not reused, and every scrub runs a pass without rests, which finds the file and has it made again.
- **Tests.** `TestWreckedFilesAreSurvivedAndMended` and `TestASearchThatTripsIsIncompleteAndStartsTheRepair`.
- **Cost.** A runtime error in a search that has another cause is now logged with its stack, and costs a pass over the shard's files, where it ended the node.
- **Not done.** Damage that trips nothing, such as zeros, still waits for the scrub. A merge or a purge checks its file first, and is not guarded against damage that comes while it runs.
