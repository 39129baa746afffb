# A slight overload keeps its wide window

**The problem.** Offered 105 to 112% of its capacity, a cluster refused 22 to 46%. On two cores it was 46% too: once the queue had stood, the rate fell to 0.58 and stayed there.

**The cause** was a loop that fed itself. A window went narrow whenever more was asked for than its best rate, and then took the narrow rate for its best. Nodes work in batches, so that rate is lower, and
the caller went on seeming to ask for far too much. `slight_test.go` has such a cluster. The figures are the shares of 1.1 times its capacity that it refuses, where 9% must be.

| design | one gateway | three or six |
| --- | --- | --- |
| 0.4.0 | 31 to 34% | 31 to 38% |
| Narrow only from 1.3 times the best rate, and keep that rate | 9%, but 21% after a burst | 8 to 34% |
| **The same from 1.6 times. A gateway that gets what it asks for stays wide. One that refuses sizes its window by what is asked** | 9% | 5 to 12% |

The second row failed for a reason that I had not foreseen. A wide window goes by its own best rate, so the gateway with a little less loses more, until it bears everybody's excess. With three that is 1.37 times its rate.
It then told the others that the caller was pressed. And after a burst, 1.1 over the narrow rate of 0.75 is still above 1.3.

Rejected on paper: allowing more time the slighter the overload is. A gateway with a larger share would seem less overloaded, be allowed more, and take more still.

So two links are gone: the narrow rate no longer sets the best one, and a slight overload no longer narrows anything. **The cost:** between 1 and 1.6 times the capacity answers take 0.6 to 0.9 s, or up to 2 s before refusals begin. They used to be quick, and a third fewer.

## What a full link showed

The host's speed swung by a factor of two within a run, so the index was put behind a link of 2,500 packets a second. A wide window that now stayed in use had three faults, which the model had lacked.

| fault | change |
| --- | --- |
| A standing queue on the link raised the bare round trip, which widened the window, which lengthened the queue: answers took 2 to 4 s | The time without queueing counts for 100 ms at most there |
| A widened window took in the queue for a second, so the overload seemed over, and searches waited in order again | It lasts while the window is half full |
| Four times the lateness of a slow cluster allowed 0.6 s in a narrow window: 75% inside 1 s | That addition ends at 100 ms |

Sizing every wide window by what is asked, with no overload, failed: after a stall, searches were held.

## Short queues that buy nothing

Beside a disk whose audit trail took 60 to 100 ms, three times the capacity got 46 to 60% of it answered, and under 7% inside 80 ms. The slow disk left less time for the work, so the window was cut to its floor, in vain.
The time after the work now counts as noise does: where answers would be late with no queue, more is allowed. In the model that took the rate from 0.63 to over 0.9.

| the narrow window's floor, of the first rate | late joiners: the worst share inside 80 ms; the most unequal part | costly requests in time, at worst |
| --- | --- | --- |
| 0.58, as it was | 0.82; 15% | 0.92 |
| **0.7** | 0.84; 23% | 0.89 |
| 0.8 | 0.83; 43% | 0.79 |

Those aim at a median of 55 ms. At 58, as before, the late joiners' worst was 0.77 to 0.79.

## Real processes, in turn

Three gateways and four shards behind that link, by words, with a capacity of about 660 a second. A search takes 250 ms there at any load, so none is inside 80 ms.

| | 0.4.0 | now |
| --- | --- | --- |
| 1.12 times the capacity, where 11% must go: refused | 16%, 16%, and 5% with nearly all answers later than 1 s | 14%, 13%, 12% |
| the same: of the capacity, inside 1 s | 92%, 63%, 9% | 69%, 67%, 67% |
| three times: of the capacity, inside 1 s | 98%, 96%, 0% | 93%, 95%, 95% |
| then back to the healthy p99 in | 1 s, 1 s, not in 4 s | 1 s each |

**With processors as the limit, nothing is proved.** On two busy cores the capacity moved by a factor of two within a run. At 1.15 times, 0.4.0 lost 7, 0 and 0%, and this design, before the link's three changes, lost 9, 31 and 16%.
At three times, 0.4.0 had 64 to 86% inside 1 s and 7 to 28% inside 80 ms, and that version 37 to 74% and 0 to 15%. The final version had 44, 80 and 61% inside 1 s there, beside 78, 59 and 52% for 0.4.0, and 0 to 30% inside 80 ms.
In the first of those runs it had not got back to its healthy p99 after 4 s. So neither meets the targets there. Half of the capacity inside 80 ms is shown only in the model.
