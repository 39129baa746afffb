# A query with a glued currency misses its sum

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as no keyword match for `GBP1,250` in "GBP 1,250".
- **Cause.** [A code and its sum were taken apart](keyword-misses-glued-sum-and-date.md) in chunks, but not in queries.
- **Fix.** A query takes them apart too, if the sum is in groups of thousands. It then reads as if it had the space.
- **Test.** `TestAQuerysSumInGroupsIsTakenFromItsCode`.
- **Left.** `GBP950` and `GBP1250` stay whole in a query, or else the code `SAR2026` would find every "2026".
