# What a reader would have to guess is left out

Three scripts showed a reader choosing between two readings, and serving the wrong one without a warning. Each had had a cleverer
rule before, which a check then broke. So no rule was added: where text can't be served without the guess, it is left out, and the import says so.

| where | the two readings | what is left out |
| --- | --- | --- |
| A tracked change joins two paragraphs of Word with no space or stop | a heading and a sentence, or one term, as in `-500` | the sentence |
| Two short lines in each of a PDF's cells | two rows, or one whose cells wrap | nothing: see below |
| A Word box that is placed from a paragraph, or a column among several | on the page or off it | the box, if it may be wholly off |

The cost is honest text: a box that is more than a margin away from its paragraph. Dropping every box whose middle may be off would have dropped
any tall one, since its paragraph may be the last of its page.

Serving Word's join exactly would be faithful, but the sentence after a heading would lose its own fingerprint, and with it its retraction.

**Leaving the PDF's row out was wrong.** A review printed seven ordinary tables with Chromium, each with and without borders. All 14 files lost
rows that 0.3.1 served: headings such as "Policy Number" that wrap in a narrow column, and a whole list of staff. But this text needs no guess, since its lines are known. So the
cells show where those end: `Roof ↵ Wall | 10 ↵ 20`. A slash would read as a fraction or a choice. Phrases and fingerprints pass over the sign, and the wording of 0.3.0, which
every import also checks, has the row without it. Serving two rows can't be right: "Not ↵ Covered | 2025 ↵ 2026" is drawn just alike.

**Retractions.** Each earlier change of wording needed the old reader kept beside the new one. The other changes only take whole sentences and boxes away, so to
the cluster they are an edit that deletes some, and the rest keep their fingerprints. I first meant to serve "5" and "kg" joined, which
needs no guess. That would have been a new wording, and a fourth reading of every file, so it is left out too.
`TestWhatIsLeftOfARetractedChunkStaysHeldBackWhenAGuessIsLeftOut` checks what remains against 0.3.1's wording.

Close cells, mirrored brackets and text beside a gradient's sidebar stay as limits. They show nothing hidden, and the manual names them.
