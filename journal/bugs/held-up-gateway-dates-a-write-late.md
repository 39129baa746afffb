# A gateway that was held up dated a write late

- **Found by** [the checks of 0.4.0](../checks-of-0.4.0.md), once in over 2,000 trials, while `strace` was attaching to the gateway. 0.3.1 has the same code.
- **It showed** when a bare grant was abandoned behind a proxy, and then undid a revocation that had been acknowledged since.
- **Cause.** The gateway asked the kernel how long the request had lain unread, and subtracted that from a clock which it read afterwards. A hold-up between them moved the arrival past the revocation.
- **Fix.** An arrival is never dated later than it could have been, wherever the gateway is held up: the clock is read first. A hold-up now makes the date early, so a question
  that takes over 1 ms is asked again, three times in all, and the latest date counts.
- **Test.** `TestNoHoldUpDatesARequestLate`, `TestARequestIsDatedByTheQuestionThatWasHeldUpLeast`.
- **Cost.** If all three questions are held up, by over two of the kernel's ticks each, a bare write is `unavailable` that undoes what was closed within that time before it arrived.

## What the record shows

The store's log has each command's basis. Times are in milliseconds of one second.

| revision | proposed | is | basis |
| --: | --: | --- | --: |
| 384 | 444 | The caller's write before the grant | |
| 386 | 543 | The revocation, sent at least 5 ms after the grant, and acknowledged at about 630 | |
| 387 | 574 | Another's write | |
| 394 | 923 | The grant, refused as stale | 379 |
| 398 | 1,026 | The grant again, applied | 386 |

So the gateway took the grant to have landed between the applying of 386 and of 387, and the store did as it was told. Nothing records when 386 was applied. Writes then took 54 to 98 ms
from proposal to answer, so [the 14 ms that the dating may err by](quickly-abandoned-grant-undoes-revocation.md#what-is-left-and-why) are an unlikely cause, but not an excluded one.

## On a cluster

`strace` delayed one gateway's system calls. For the leaks, each `accept` took 80 ms, and the revocation followed the grant by 30 ms. An honest grant followed its revocation's answer at once, which is the worst case. One run each:

| | before | after |
| --- | --: | --: |
| Leaks, with no other delay | 0 of 15 | 0 of 15 |
| Leaks, with 60 ms after the kernel's answer | 5 of 15 | 0 of 15 |
| Leaks, with 60 ms in the next system call | 9 of 15 | 0 of 15 |
| Honest grants refused, calm | 0 of 355 | 0 of 371 |
| The same, beside 16 busy loops on four cores | 0 of 131 | 0 of 138 |
| The same, under `strace` | 0 of 193 | 0 of 245 |
| The same, under both | 0 of 65 | 0 of 80 |
| The same, with 20 ms before every question to the kernel | 0 of 126 | 64 of 64 |

The last row is the cost. The kernel gives only an age, so the gateway can't tell a hold-up before its answer from one after.

## The other steps

These were checked by reading.

| step | a hold-up there |
| --- | --- |
| Accepting, the handshake, reading the header | Is in the kernel's age, unless later bytes come on the connection |
| A sample of what the gateway knows | Dates it later than it was known, so it is dropped sooner |
| What the gateway knew as it read a put | **Made it newer than its date,** since it was taken after the clock was read. It is now taken before. It has no test |
| The store's dating of a revision, and the poll for its age | Makes the revision look younger, and so the basis older |
| The check for a hang-up | Follows the fence |

The kernel's count is still trusted to be at most one tick behind.
