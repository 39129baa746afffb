# year-9999-spelling-lifts-end

- **Found by** an independent check of clients and imports, run by a model.
- **How it showed.** An `until` of `31.12.9999` lifted a stored end or spoilt a wall, and a past time that ends in `,9999` granted for good.
- **Cause.** Any `9999` in the cell meant "no end", unless a full stop came before it.
- **Fix.** Only the year of the date counts.
- **Test.** `TestOnlyTheYear9999SaysNothingOfAnEnd`.
