# Titles "withheld without cause"

**The problem.** On a cluster that was used again, `picket bench` reported up to 47 such titles. Five runs of 15 s on one cluster of 60,000 typed chunks gave 0, 13, 3, 5 and 5, all of one document.

**Wrong guesses.** First, that the second put of the reset was taken for a correction, since new editions share boilerplate with retracted ones. A trace showed the opposite: the put was taken as unasked, the title
was found among the marks, and no mark was lifted. Second, that the checker could learn the cause as a rule of its own; see below.

**Both were wrong.**

- *The product.* A title has no full stop, so it is searched as a text that may be cut off. If it has the first 24 letters of a longer retracted sentence, it is withheld, but the sentence's mark doesn't count
  as found. Reinstating lifts only what is found, so no put could ever bring that title back, though the manual says how to.
- *The checker* didn't know that reason for withholding, nor that a put which brings a retracted sentence back doesn't also reinstate the title.

| option for the product | verdict |
| --- | --- |
| Lift the sentence's mark with the title | The sentence could then be put again without anybody saying so |
| Don't search titles for cut-off sentences | A title that is a sentence's first words would be served |
| Store, for each title, the marks that it is excused from | Exact, but a new record for about one title in 2,000 |
| **Excuse the title when it is reinstated, and then while it is served** | Chosen. After the next retraction it is withheld again, and can be reinstated again |

**The checker.** I first gave it the rule of 24 letters. Over 20,000 documents the product still withheld nine titles that it didn't allow: seven had a name and a claim number from the middle of a sentence, and
two shared nothing with the text, which I take for chance meetings of an opening's short hash. No independent rule can know those, so for this one allowance the checker asks package `fingerprint`.
On a reused cluster it can't know earlier runs' sentences, so a document that is retracted during the run may lack its title from then on. One that isn't must have it, which is what failed.

With the product's fix and the first rule, five more runs on the same cluster had no violation.

**Review.** That allowance never ended, so a title that could not be reinstated would have passed. It now ends with a put that neither corrects a retraction nor brings a retracted sentence back, or that lifts the title's sentence.
Over 30 such documents and 1,200 writes in a store with the product's rules, the check allowed all 108 withheld titles, and 290 that were served. Replaying every put's marks was too slow, so it starts at the last retraction.

**Once more, at full size.** [Two runs of an upgrade](where-the-time-goes.md) each reported one such title, of one document, while every node still ran 0.3.1, which has the product's fault above. To see whether anything else was left, documents
whose titles share words with a chunk went through three runs each in a store with the product's rules, with the reset between, and with marks that came at once or late. Today's rule gave 118 withheld titles in 10,413 checks,
and the checker allowed all. Without the excuse for a reinstated title, it objected to one document of 601, just after a reset. So the product was wrong, and the benchmark right, as far as that shows: the two answers weren't kept.
