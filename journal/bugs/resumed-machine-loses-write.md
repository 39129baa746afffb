Outdated by [what no system can tell](../what-no-system-can-tell.md).

# A machine that resumes with its memory can lose a write (narrowed)

- **Found by** [the model check of the start-up rule](../starting-with-a-majority.md#counterexamples-that-no-rule-mends), and then shown on real processes. The loss is noticed, and the store goes on hold.
- **Cause.** The disk and the note agree, and a peer that missed the write vouches for them. The two elect a leader, whose log replaces that of the third.
- **Fix.** A replica that starts on a note asks the witnesses, and backs no log that lacks what one has seen, until every voter is known to lack it. If nothing is lost, such a log could not win anyway.
- **Test.** `TestAResumedMachineBacksNoLogThatLacksAWitnessedWrite`, and the two beside it for the other side.
- **Wrong guesses.** That asking would tie each restart to every gateway: a silent one need only be waited for briefly. A full second was too long for `TestOneMoreCrashAfterAZonesLoss`, so the wait ends 200 ms after the first gateway's answer.
- **Left.** No witness that saw the write may answer in time, which is the script's present form. The two replicas then see a plain crash beside a lost zone, after which they must elect a leader. Where both have restarted, a hearing follows, so they could wait for its witnesses before the election; that isn't built. A process that resumes while running makes no start, and so asks nobody.

The check also covers for the planted bug `unchecked-note`, which no story or seed caught any more. A new story has every witness silent.
