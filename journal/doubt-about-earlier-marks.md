# The doubt about earlier releases' marks

Releases up to 0.1.2 marked whole sentences and rows, and erased the text. A mark tells only a length, a hash of 24 letters and a digest.
So a clause of 100 letters looks the same as a row whose remark has 90. A new sentence of 90 letters may be that remark or innocent, and
no rule can both keep the one out and serve the other.

Today's marks have kinds of their own. An earlier one is in doubt until a load brings its text, or an operator says `--end-doubt`.
Until then, loads and puts have one rule: every sentence or cell that the document doesn't serve already is doubted, but for figures and states.
So is a bare vector, unless another has stayed the same. If only the mark of a chunk is left, and its sentences have been learned, only short sentences are.

The import lists these chunks apart, with the way to end the doubt, which lifts no known retraction. A put's `reinstate` doesn't end it, since every correction says that.

| option | verdict |
| --- | --- |
| One mark for the document, which says that its marks have their parts | Replaced. A merge with any newer retraction ended the doubt |
| Doubt every guess at a part | Replaced. It held back 400 of 1,160 real clauses, and missed plain sentences |
| Doubt prose within a label's length, and in loads only | Replaced. It held back 989 of 7,180 real clauses, and missed long rows, other spellings and puts |
| Doubt all shorter prose | Not built. That is about half of all new sentences, and misses a cell with words added around it |
| Spare a sentence that begins as the marked one does, as a correction | Not built. So does another spelling, or a row with another state |
| Doubt no prose | Not built. It serves retracted text, which is worse than listing innocent text |
| Guess the other cells or the accents, and confirm them by the digest | Not built. There are too many guesses |
| Learn the parts from a version that a hold has kept | Not built. It would spare only those documents one check |
| Doubt all new text | Chosen. It is the rule for a retraction without fingerprints, and is ended in the same way |

An unchanged import after the upgrade, while the source has the text, ends the doubt with no operator, even for a document that is retracted
as a whole. Any other document with such a mark needs one check, when it first gains text.

Those releases also marked a chunk without its decorations, of which they knew fewer. At first such marks stayed in doubt, in 9 of 518 real
documents. So a chunk that a load brings is read in their ways too (`TestAnUnchangedChunkEndsTheDoubtOfItsEarlierLayouts`).
