# Work without a bound

One wall on a file that was often renamed made an entry that never ended, on every replica and after every restart. That recursion has its
own fix. This is about the next one.

| option | for | against |
| --- | --- | --- |
| A time limit on an entry | Catches any loop | Replicas would disagree on which entries took effect |
| A tight count of reads | Refuses quickly | A revocation that can't be divided might be refused |
| **A count that only a runaway reaches, and a fault in `status` after five seconds** | Replicas agree, and honest writes never meet it | A runaway holds the store up for some seconds to minutes, once. A loop that reads only its own cache isn't counted |

The count is kept outside the transaction, since a rehearsal makes one call more than the writer does, and the two must agree.
It applies from protocol 4 on. `TestACommandThatWouldNeverEndIsRejected` and `TestStatusHasAFaultWhileAnEntryIsLongInApplying` show the two parts.

Entries of earlier protocols must keep their effect through all such changes. `TestLogsOfEarlierReleasesKeepTheirEffect` replays logs that I recorded
by running bf3c720's own tests, whole clusters included, with one added line that copied each entry to a file. The unchanged code then gave the digests.
