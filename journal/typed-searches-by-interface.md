# A typed search through each interface, and two misses

All figures are from four cores of a shared Zen 5 with a load of 40 to 90. The corpus is 1.2M typed chunks in twenty shards, with `leastInSlice` scaled to 40.

## Interfaces

One member of staff sent 300 queries of a new seed, one at a time, through each interface in turn. The gateway's CPU includes its idling meanwhile. Each is one run, in ms.

| | median before | after | the gateway's CPU before | after |
| --- | --: | --: | --: | --: |
| Connect | 8.2 | 8.0 | 4.9 | 4.8 |
| gRPC | 8.3 | 8.4 | 5.3 | 5.2 |
| the Go client | 7.7 | 7.6 | 5.0 | 4.8 |
| JSON | 7.8 | 7.8 | 5.0 | 4.9 |
| MCP | 10.0 | 9.4 | 7.1 | 6.5 |
| the Python client | 11.7 | 11.3 | 5.6 | 5.3 |
| `picket search` | 49.9 | not run | | |

- **The command line** was worst, and nearly all of it is the binary's start. `text/fingerprint` compiled 55 patterns there, and now does so on first use. `picket version` went from 45, 47, 46 ms of CPU to 36, 31, 35. No other package takes 2 ms.
- **MCP's** library decoded each answer again, to check it against a schema made from its own type. The tools now encode their own. What is left is mostly the library's copying of JSON.
- **Python** adds 3 ms, which I didn't profile.

## The gateway's CPU: no gain

It is 2.9, 3.0, 3.1 ms a search at 300 a second, where c5630388 took 2.7, 3.0, 2.9 in turn with it. The index nodes fell from 6.7, 7.2, 7.2 to 5.6, 5.9, 6.1, by all the changes between those builds.
The profile is still flat: system calls 14%, reading the winners' words 10%, expanding their text 7%, and the rechecks about 7%. The winners' part is the price of not trusting a shard's score.

| tried | result |
| --- | --- |
| A third of the bytes (`text-of-the-winners.md`) | Nothing on loopback |
| Skimming by four letters, not three | 3.5 to 4.4 µs a chunk, against 3.9 to 4.7. That is under 1% of a search, so I dropped it |

On 60,000 chunks in two shards no slice suffices, so there is no pilot, and no gain: all nodes took 5.0, 4.8, 5.5 ms on three new seeds, against 5.4, 4.7, 4.7.

## Overload: not met here

The cluster had three cores and the driver one. The most that it answered was about 490 a second, and no rate had a p99 inside 80 ms, since other work shared those cores.

| offered | answered | inside 80 ms | of 490 |
| --: | --: | --: | --: |
| 1,200 | 258, 467 | 236, 435 | 48%, 89% |
| 1,350 | 239, 499 | 205, 10 | 42%, 2% |
| 1,500 | 276, 176 | 246, 130 | 50%, 27% |
| 900, at c5630388 | 238 | 221 | |

The runs end in two ways. Most answer in time, but leave the cores partly idle. One answered all that it could, and nearly all late. That fits a regulator (`base/admission/overload.go`) that either
cuts towards a mean of 25 ms which this host can't give, or takes a dip in the rate for a costly cut and raises its target. I didn't confirm either, and changed nothing. It needs quiet cores.
