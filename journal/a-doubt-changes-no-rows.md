# A doubt changes no rows

**The problem.** A retraction withholds its document's title and values until a gateway has compared them with the retracted text. In a storm that comes in a second write.
A shard indexed the whole document again at each of the two, in its one feed, so 40,000 retractions put it over 30 s behind, and everybody's searches were `partial`.
Patches did the same by themselves, since the pacing counted only their requests' bytes.

**The rule.** A restriction costs a shard what it retracts, and is never paced. Whatever makes rows is paced by the rows that it makes.

| option | verdict |
| --- | --- |
| Pace large retractions | A restriction would wait for the index |
| Index again in the background, and let the shard report progress meanwhile | The shard would have to tell itself what is withheld, in every search, and could be behind a clearing again |
| Keep a title's postings apart from the text's | Another format, and a slower search for everybody |
| **Leave the rows alone while the label is in doubt** | Chosen. Gateways already treat a doubt as if every shard were stale, so safety needed no new code |

That removed the placeholder for unchecked values from filters and sorts, and the mirror's list of cleared titles, with its wait.
A shard of 0.4.0 still leaves a doubted title out. During an upgrade a match by that title may therefore be late, by as much as that shard is.

A verdict that does withhold something still makes rows, as does a retracted first chunk, whose row has the values' postings. That row now waits for the verdict, as its content always has, so
the document is indexed once. Those verdicts go through the regulator of puts. They restrict nothing that the doubt doesn't.

**What the first try got wrong.** I had thought that a stale shard's path would do as it was. But it tells a shard of about 300 documents a round, and the shard reads every row that it is told of.
A user who saw 10,000 doubted titles, and asked for a word of them, on five busy cores:

| | her slowest search |
| --- | --: |
| told round by round (20,000 titles) | over 40 s |
| told of all at once, after 32 | 55 s |
| and rows that have the word only in their label are ruled out by their postings | 24 s |
| and a shard that was told of the doubt isn't told of each verdict too | 1.8 s |

The last mattered most: each round took longer than the next batch of verdicts, so there was always news. A winner whose doubt has ended meanwhile is told again, or its score would fail its check.

**Figures,** with one shard on those cores:

| | before | after |
| --- | --- | --- |
| a clause of 40,000 documents: a stranger's searches that were `partial`; new documents | some; over 30 s late | none; under a second |
| the heading and title of 10,000: the same | | none; 0.9 s |
| 3,000 long documents patched: another key's new documents | tens of seconds late | 3 s |

**What it costs.** A gateway gives about 1,400 verdicts a second on documents of 7 KB, and 800 if each makes rows. Until then a search by values, by somebody who sees over 256 of them, waits for that.
It used to compare them all itself, which starved the marking and everybody else. I first let it wait only 3 s, and an old test of 40,000 withheld values showed that this made answers `partial` which had been whole.
