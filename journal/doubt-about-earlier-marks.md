# The doubt about earlier releases' marks

Releases up to 0.1.2 marked whole sentences and rows, and erased the text. A mark tells only a length, a hash of 24 letters and a digest.
So a clause of 100 letters looks the same as a row whose remark has 90. A new sentence of 90 letters may be that remark or innocent, and
no rule can both keep the one out and serve the other.

Today's marks have kinds of their own. An earlier one is in doubt until a load brings its text, or an operator says `--reinstate-unknown`.
Until then, these are held back, unless the document serves them already:

- a cell or a labelled line that is shorter than such a mark;
- prose that is 1 to 24 letters shorter than one, unless it begins the same and is over four shorter, as a correction is;
- a short sentence, if the chunk had several; and a bare vector, unless another has stayed the same.

A plain put is refused whole, and has no way to end the doubt. So of prose it doubts only what may be another spelling of a marked sentence.

| option | verdict |
| --- | --- |
| One mark for the document, which says that its marks have their parts | Replaced. A merge with any newer retraction ended the doubt |
| Doubt every guess at a part | Replaced. It held back 400 of 1,160 real clauses, and missed plain sentences |
| Doubt all shorter prose | Not built. That is about half of all new sentences |
| Doubt no prose | Not built. It serves retracted text, which is worse than listing innocent text |
| Guess the other cells, and confirm them by the digest | Not built. An id and a state are too many guesses |
| Doubt prose within a label's length | Chosen for loads. It refused 133 of 440 honest puts |

With the second clause of each real contract marked as 0.1.2 did, and the later ones taken for new, 106 of 1,123 are doubted in the first 60
contracts, and 989 of 7,180 in all. Each further retracted sentence adds to that. An unchanged import after the upgrade, while the source has the text, brings it to none.
