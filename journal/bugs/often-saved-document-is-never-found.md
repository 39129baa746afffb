# A document that was saved again and again was never found

Found by an independent check of limits, run by a model.

**How it showed.** One writer saved a diary without a pause. For 40 s its reader's searches were empty, and not `partial`, though every version had the word.

**Cause.** Shards always had the version before the latest, and the recheck dropped it.

**Fix.** When a shard proposes a replaced version of a document that was replaced four times in a row, under 2 s apart, the gateway reads the latest one, and scores the chunks that the proposed one had too.

| option | why not |
| --- | --- |
| Wait for the shard, as after a patch | There is always a newer version |
| Read every such document that the user may see | A busy document that all staff see would cost every search 10 ms |
| Score all of the latest version's chunks | Whether a new chunk is found would tell whether the query matched text that is gone |

I first took any document that had lately been replaced twice. In a small benchmark that was nearly every one that changes, and two runs cost a tenth more CPU than the release's, though the machine's noise was as large.

**Left open.** A search with a count, facets or a sort still misses it. So does any search if each save changes its title, or if it has over 4,096 chunks.

**Tests.** `TestAnOftenSavedDocumentIsFoundByWhatItHasKept`, `TestAnOftenSavedDocumentTellsNothingOfItsFormerValues`.

**What the fix broke.** A model showed that 400 searchers of such a document cut the gateway's answers to a third or less, since each search fetched and scored two whole versions. One search at a time now does that,
and the others go without the document, as they did before (`TestOneSearchAtATimeReadsAnOftenSavedDocument`). Waiting for the turn would have filled the lane, and `partial` would tell that the replaced text had matched. So the bug is only partly mended.
