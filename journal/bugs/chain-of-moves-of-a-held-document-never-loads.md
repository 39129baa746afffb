# chain-of-moves-of-a-held-document-never-loads

**Found by** a model.

**How it showed.** One put with two moves of a held document was refused for ever, as overtaken.

**Cause.** The store sends a held document's put back once. The second round's copies were then late for the first round's.

**Fix.** A request's copies name its earlier ones as its own, through all of its attempts.

**Test.** `TestAPutIsNotLateForItsOwnMoves`.
