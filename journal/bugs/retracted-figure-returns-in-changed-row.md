# A retracted figure returns in a changed row

Open.

- **Found by** work on short retracted cells, which a model did.
- **It showed** when a row of a key, a state and an amount was retracted, and the state then changed. The amount was served again.
- **Cause.** Figures and states have no marks of their own, so the row counts as corrected.
- **Why it stays.** A retraction doesn't say which cell was wrong. If it was the state, these very files are the correction, which must be served.
  Holding back a line for its other figures [blocked corrections](corrected-rate-is-held-back.md), and was undone.
