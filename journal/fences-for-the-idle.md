# Fences for those who have nothing else to do

**Problem.** At full size a bare `GetDocument` took 19 ms. It waited for a round of the fence to begin, which six busy gateways space 12 ms apart, then for that
round, and only then fetched. A search hides the same wait behind its rounds to the index, but one by a claim number no longer does.

Both changes were measured on a fake clock, by the tests named. **Neither has been timed at full size.**

| change | before | after | |
| --- | --: | --: | --- |
| Fetch the document beside the fence | 14 ms | 10 ms | a fence of 10 ms and a fetch of 4; `gate/early_test.go` |
| A query that is waiting may have a round at a quarter of the pace | 14 ms at worst | 5 ms | trips of 2 ms and a pace of 12; `fence/rounds_test.go` |

**The early fetch** is made only if the mirror, as it is, lets the user see the document. Otherwise the time of a refusal could tell that a hidden one exists.
Its content is used only if the fenced snapshot names the same content and the same retracted chunks. The fetch also leaves at once, and not with the outbox's next send.

**The shorter gap** costs up to four times the polls, but only while some query is idle and its round has not begun. My first version lacked that last
condition, so a search that was only waiting for its replies quickened the next round for nothing. I did not shorten the pace for all: searches gain nothing from it, and
[sharing rounds](sharing-rounds.md) found packets to be what gateways and stores lack. Writes' stamps keep the full pace for the same reason.

**What failed.** On one machine, with six gateways and 600 reads a second, I could see no gain. Medians were 7.9, 5.5 and 15.8 ms before, and 8.1, 6.7 and 9.1 after, with the same 2,700 segments a second at
the busiest store. The machine was overloaded, a fetch over loopback takes no time, and at 100 reads a second a gateway's caller is mostly alone, and so already cut the gap short.

By arithmetic, with trips of 3 to 5 ms, a read takes 1.5 for the gap, 5 for the fence, 4 for the trail and 3 outside: 13 to 14 ms. So the trail's copy must get faster too, for a median of 12.
