# Synonyms

**The problem.** "car" didn't find "vehicle", nor "licence" "license". An operator must be able to change that while the cluster serves, and nothing hidden may bear on the answer.
The options were weighed by reading the code. Only the chosen ones were built, so the others have no numbers.

## Where they apply

| option | verdict |
| --- | --- |
| In the postings | Each change would index everything again, and a chunk would no longer say which word it has |
| **In the query, at the gateway** | Chosen. Results, counts, sorts and pages all get the same terms |

## Where they are kept

| option | verdict |
| --- | --- |
| In the membership, with the settings | It has no history, and isn't in a backup |
| A record for each rule | Small writes, but a bound or `--replace` would need a command of the store's own |
| **One control record of the permission store** | Chosen. Every mirror has it, as do the history and backups, and compare-and-swap makes a change atomic. Each change rewrites up to 256 KiB |

A query is parsed before its fence, when the mirror may lack a rule that was just acknowledged. So the record is compared again after the answer, and the search is repeated if it differs.

## Weights

I first meant to treat a synonym as a correction: sampled, and at most half as heavy as the rarest typed word. But in "car flood", a rare "automobile" would then outweigh a common "car".
It now weighs half of the word that it stands for. That also spares its sample, so one word with synonyms is still a search of one round.

A chunk with only synonyms comes after every chunk with a typed word. That has a cost: for "car licence", "vehicle license" follows all that have just "car". Synonyms also add up, so among chunks
with some typed word, one with three synonyms of another can pass one that has it.

## Several words

A synonym of several words is a phrase that need not match, which only a query with a condition can have. Such a query is never cut to its rarest words, so one of over 16 terms gets only synonyms of one word, and says so.
To require the words without their order would have needed no reading of text, but "the third of the party walls" would be a third party.

## `plain`

It keeps them. It is there because a pasted clause or an assistant's question shouldn't be read for operators or typos, and MCP sets it by default. A rule is the operator's choice, and not a guess.
