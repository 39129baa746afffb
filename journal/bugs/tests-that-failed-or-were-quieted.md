# Tests of 0.3.0 that had failed, or were quieted

An independent review of the history listed these, and a model tried each again, on a machine with a load average over 100.

| test | what was found |
| --- | --- |
| `TestAShortRunKeepsEveryPromise`, once in CI | Not reproduced in five whole runs. Its cause is unknown |
| Seed 41 of chaos, where 5 reads lacked chunks with every search divided | A build with shares of 8 rows divided 11,704 searches of parts by words, beside 18,107 writes, kills and pauses. No read lacked a chunk. [A mended bug](chunk-retraction-hides-other-chunks-from-search.md) had that symptom, but nothing proves that it was the cause |
| Half an hour of chaos, seed 4001, with an upgrade | [It passed](../checks-of-0.3.1.md#long-runs) |
| The rig turns repair off between its own repairs | It still does. A patched rig kept repair on, with spares, for eight minutes of kills, pauses and resharding, and no answer of 48,290 was wrong. That run failed all the same: a paused replica was replaced and rightly exited, which the rig took for a crash. A shorter run found [a bug in pages](later-page-names-hidden-correction.md) |
| The simulation leaves out a return to disks without a history | Such disks found another store, whose terms the model can't tell from the first's. On real processes both gateways then say that it is on hold: `TestAStoreOnDisksWithoutAHistoryServesNothing` |
| The benchmark's checker lets a partial answer lack context | That is what a search does when it can't fetch a neighbour, as `TestContext` requires. The one answer that prompted it wasn't kept |
| The deleted script of [text beside an earlier release's mark](upgrade-holds-back-new-text-of-corrected-document.md) | By reading, its put must stay refused until it says `reinstate`: the mark can't tell new text from retracted text |
| `TestLongListsFromTwentyShards` | Passed three times. It fails if its 600 searches end over 30 s after its shards are cut off, and they took 5 s. That limit remains |
| `TestRetractionStorm`, `TestALostZoneIsRepairedUnderLoad` | Each passed twice. No new cause was found |
