# A long query dropped short identifiers

- **Found by** the check of the index, which a model ran.
- **It showed** as a pasted paragraph that missed the chunks which cite its `12(b)`, `4.2.1`, `HO-3` or email address.
- **Cause.** One flag said both that a term weighs more and that it is never cut, and only long codes had it.
- **Fix.** Every identifier is kept, but for sums such as 1,250.75. Codes alone still weigh more.
- **Test.** `TestALongQueryKeepsEveryKindOfIdentifier`. My first version left hybrid scores on the flag that shards aren't sent: `TestAShardFusesIdentifiersAsItsGatewayDoes`.
- **Cost.** Short identifiers, and decimals that look like clauses, now count towards a query's 256.
