# A query with a glued currency misses its sum

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as no keyword match for `GBP1,250` in "GBP 1,250".
- **Cause.** [A code and its sum are taken apart](keyword-misses-glued-sum-and-date.md) in chunks, but not in queries.
- **Open.** No fix was tried in that follow-up. The script `query-with-glued-currency-misses-sum` shows it.
