# Sums, lists and twice-broken phrases were missed

- **Found by** the journal's own list of doubts, and shown by a script that a model ran.
- **It showed** as `$1,250.5` missing "$1,250.50", `101` missing "pages 101,102", and "third-party insurance" missing itself where lines end at both "third-" and "insur-".
- **Cause.** Those spellings had no terms, and a phrase had to lie wholly in one of a text's two readings.
- **Fix.** The second reading has a sum's other spelling, and the items of rising three-digit numbers. A phrase may change its reading at any word. For such a chunk the wording vouches only for each pair of words, and the text decides.
- **Not done.** A bare 1910.10 is not 1910.1, since both may be sections. A word that is broken twice is joined only once.
- **Tests.** `TestASumsTenthsAndAListsItemsAreFound` and `TestAPhraseMayChangeItsReadingAtAnyWord`.
- **Cost.** The postings' format is 5. A chunk with such a number has its wording twice. `250` finds a bare "250,500".
