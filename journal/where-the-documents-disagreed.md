# Where the documents disagreed

A check of the requirements, the specification and the manual of 0.1.2 against each other, which a model ran, found 22 disagreements.
The rule for settling them: mend the code or the vaguer page, and weaken no promise.

| | disagreement | verdict |
| --: | --- | --- |
| 1 | Exit codes are 0 or 1, yet audits have 3 | `cli.md` names code 3, and "Who saw it" says when it is 1 and when 3 |
| 2 | `status` fails for more than replicas that are behind | Kept: a certificate that is running out, or lost held text, needs an operator. Its help and page say so. With none of those, it is as the specification says |
| 3 | A `request_id` can be used at both stores while one is silent | [An open bug](bugs/request-id-reused-while-store-is-slow.md) |
| 4 | Removing an absent relationship succeeds, yet unseen names are `not_found` | Both are the specification's: promise 9 refuses a restriction that would protect nothing. Between known names it succeeds. `revoke` saves its write, and its exit code tells of access that remains |
| 5 | `Picket-Snapshot-Once` leaves the token out of each result | Only for a caller that asks, and the response has the token |
| 6 | A recovery lifts nothing, yet `release` can serve without lost restrictions | The cluster serves nothing until an operator says so, and `release` names the time that is lost. Whatever survives is applied |
| 7 | Some retracted titles and values were served | Mended for values. A title stays only if a served chunk or the id has the same words |
| 8 | A stale file loads no document, yet an older file replaces a version | Two kinds of file. Stale permissions stop the import. An older document is loaded, and lifts nothing |
| 9 | The last load's files are never stale, and the test by content had a cap | Loading those again gives the state that the source has, so it lifts nothing. Past the cap, a source must give `--as-of` |
| 10 | Witnesses can lose their last second | Mended for gateways, which sync before they acknowledge. A gateway is given up only by an operator |
| 11 | Searches are refused with a majority running | Promise 10 needs that wait, and promise 5 says only when a search must be refused. The refusal names the cause |
| 12 | A cleanly stopped replica doesn't wait, yet all must start | The proof of a clean stop is kept in a peer's memory, so it ends when all have stopped. The page says so |
| 13 | A revocation never waits for the other store, yet there is `NAMES_UNCHECKED` | That concerns only a document that no permission names, so nobody has access to revoke |
| 14 | The codes of `EMBEDDING_FAILED` | `api.md` lists all of them |
| 15 | Recall for any search, or for every kind of user | Both. [Hybrid search](hybrid-recall.md) was mended to keep it |
| 16 | Erasure "within minutes" | The pages give the bound for postings |
| 17 | Catch-up repeats releases only on conditions | `audit.md` points to the conditions |
| 18 | Resharding keeps searches complete, unless a `cluster.json` is old | Copying that file is one of its steps, and the page says "throughout the steps" |
| 19 | What needs no credential; a secret that is shown once | `credentials.md` has MCP's discovery document and the repeat |
| 20 | The default of `--mode` | The help has all three cases |
| 21 | Expiring grants and `inherit` | Removed: they don't exist |
| 22 | 3,000 searches a second; the runs that failed | The README says "by vector", and has the misses among its limits. `reliability.md` has the failed runs |

**A wrong turn.** I first settled 13 and 15 by narrowing the manual to what the specification says. Both promises were released, so they are back.
