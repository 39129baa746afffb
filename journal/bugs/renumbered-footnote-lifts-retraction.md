# renumbered-footnote-lifts-retraction

**Found by** the journal's own list, which a model ran.

**How it showed.** "under the plan3." was served again as "under the plan4.".

**Cause.** A digit on any word that can take a code was a code.

**Fix.** It is a code only where the word opens a sentence or follows a preposition or the like, as in "in tier2".

**Test.** `TestAFootnoteOnANounThatTakesCodesIsFound`.

**Cost.** A real correction to "the plan4" needs `--reinstate`. A footnote in "by type3" is still taken for a code.
