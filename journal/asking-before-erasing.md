# Asking before erasing

Links between files are mostly guesses, and a purge can't be undone. Three rounds of likeness rules tried to tell which guesses were
firm enough to erase by, and an independent check broke each with a footer or a stock sentence.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a purge erases unasked | Its id's versions, the same text under later ids, and the past of files that have become nothing else | Any share of sentences. Two hashes of one numbered sentence were most of a short letter |
| A file that is edited after a rename | A guess from its second version on. The walk decides, so this holds for edits under 0.1.2 too | Recording at each put whether it looks like the same file. A long footer passed |
| The past of a merged file | It goes unasked, as H6 promises, if no other document has come of it. So a deleted file that an import wrongly took for moved loses its kept versions with its supposed successor | Asking here too. Every purge of a file that was edited as it moved would need a flag |
| How the operator agrees | `also` and `spare` in the request | Retracting the other document first. A guess can retract too, and it left no way to say no |
| A retraction of a part | It takes the host's chunks and names the host. It asks if the sentences are most of no chunk | Always closing, which cost a letter its own paragraph. Leaving such chunks unsaid, which serves a clause that really moved |

## What the twin found

It knows what each version's document became. A purge must name exactly the other documents whose versions it would drop, and lose
nothing of any that is spared. It caught two mistakes in the first attempt: a feed's old id hid the second document that had come of it, and a
file that was certainly the same vouched for the deleted one that had had its id.

On more seeds than the suite runs, it found these. The suite now has those that are mended.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 291, 491 | A giver's record joins all the sentences that ever went to an id, so an earlier file's made a new link look like a copy | A link has a sample of its own sentences |
| 479 | A sentence that an earlier file had cut under the id was taken for the present file's | Such a cut doesn't count if the present file has the sentences |
| 1421 | A part that no put had confirmed was taken to arrive with the next file of that name | It ends when its file is deleted |
| 46, 329, under 0.1.2 | One record stood for two moves between the same ids | If it may, a purge asks about the old id's earlier files. If revisions prove it, every act follows |
| 1364, 2952 | A name goes to a file that shares one sentence with a long one, outside its sample. The two count as unrelated | Not mended. A purge names the old id for the new, or drops that deleted file's version of the purged id unasked |

Following every record that may repeat was rejected: it would close each year's archive for a retraction of another's. So a retraction or a hold
through a still older id can miss an overwritten move that no revision proves. A file that came by a rotation under 0.1.2, was deleted, and had its
name reused is missed too. The twin excuses that last case. The other seeds up to 3,000, and up to 1,500 under 0.1.2, passed; after the fix for 1421,
1,200 and 400 were run again.
