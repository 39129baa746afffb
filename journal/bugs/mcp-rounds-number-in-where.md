# MCP rounded a long number in `where`

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** as a wrong answer to a filter on a number of over 15 digits, which the API refuses.
- **Cause.** The protocol's library decodes a tool's arguments into floats, before Picket sees them.
- **Fix.** `where` is read from the arguments as they were sent, by the API's own parser.
- **Test.** `TestSearchRefusesANumberThatWouldBeRounded`.
- **Cost.** Such a number must be quoted, as the error says.
