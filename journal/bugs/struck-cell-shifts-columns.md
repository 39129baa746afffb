# A struck cell shifted its row

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** as an excess served under Limit, and clause 3 as clause 2.
- **Cause.** Every unseen box was treated as if it took no room.
- **Fix.** A row, cell or item keeps its place unless it has `display: none` or is positioned out of the flow. The earlier reading, by which retracted text is known, is unchanged.
- **Test.** `TestAnUnseenCellOrItemKeepsItsPlace`.
- **Cost.** None.
