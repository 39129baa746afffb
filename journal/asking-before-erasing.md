# Asking before erasing

Links between files are mostly guesses, and a purge can't be undone. Three rounds of likeness rules tried to tell which guesses were
firm enough to erase by, and a tester broke each with a footer or a stock sentence.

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

Run once on 1,200 seeds, 3 histories had a link that reached one version of a giver too many, which the purge asked about. Of 400 that
begin under 0.1.2, 2 missed a kept version, in each case where that release had rotated names in one night. It also misses a file that came by such a rotation under 0.1.2,
was deleted, and had its name reused; the twin excuses those. These are faults of the links, which the earlier twin never saw behind its refusals. They are not mended.
