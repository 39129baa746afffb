# A hidden code took a result from a prefix

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A chunk with POL123456A was left out of `pol*`, and the answer was partial, if any document of the segment had POL123456, even a hidden one.

**Cause.** A shard reads the postings of every listed word with the prefix. POL123456A has a posting "in part" of POL123456, which was therefore read only if another row listed that word.
The gateway scores by the chunk's own words, so the two differed.

**Fix.** On both sides, a term that a chunk has only in part lets it match, and earns nothing. The code that it is part of begins with the prefix too, so nothing turns on whether the term is read.
Fuzzing the two against each other needed two more changes. The gateway no longer counts the metadata's identifiers towards a prefix, since shards keep those in other lists.
And `title:pol*` no longer passes over a code because its posting lacks the title's bit, which a part never sets.

I rejected listing each code's stem as a word, which is simpler, because every segment's postings would have had to be made again.

**Test.** `TestAPrefixScoresAChunkByItsOwnWordsWhateverCodesOthersHave`. It has four seeds, and passed with 400.
