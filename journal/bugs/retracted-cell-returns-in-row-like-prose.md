# retracted-cell-returns-in-row-like-prose

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. A retracted cell in small letters returns when another cell changes, if only commas and spaces part them and the row has no number first.
- **Cause.** `isSpacedRow` and `withPlainFields` take such a row for prose.
- **Open.** It is what [that work](retracted-cell-returns-in-spaced-row.md) left.
