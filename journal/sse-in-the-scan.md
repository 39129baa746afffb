# One SSE instruction in the scan loop

**Problem.** A shard call that took about 60 µs on the development machine took 400 µs on the machine used for
comparisons, on shards of only 100,000 rows. The gateway's cost differed far less.

**Wrong guesses.** Thread wake-ups on idle virtual cores, then too many threads. Fixing both left the index at 7.7 ms a
search, unchanged to the first decimal. That was the clue that it was real work. Printing `picket version` in the
benchmark showed the other difference: that machine is a Zen 3, on the AVX2 kernel.

Forcing AVX2 on the Zen 4 had shown nothing wrong. So I listed every instruction in the kernels that touches a vector
register without a VEX prefix:

```
objdump -d bin/picket --disassemble=larkmoor.example/picket/internal/index/kernel.scanAVX2 | awk '/[xyz]mm/ && $2 !~ /^v/'
```

Go 1.26 compiles `ShiftAllRight(4)` to a shift by a register, and loads the 4 with a legacy `MOVQ`, inside the loop. Zen 4
doesn't mind mixing the two encodings. Zen 3 evidently does, and Intel documents a penalty too.

**Fix** (c6f0830). AVX2 multiplies by 4096 and keeps the high half; AVX-512 shifts by a vector made outside the loop.
Three alternating runs of `picket bench --chunks 2000000 --shards 4 --rate 1500` on the Zen 3:

| | before | after |
| --- | --- | --- |
| index CPU, ms a search | 3.22, 3.19, 3.14 | 1.27, 1.33, 1.36 |
| worst kind's p99, ms | 24.1, 23.5, 25.1 | 16.4, 7.8, 11.9 |

Tests that hold the kernels to the same answers can't see this, and neither can timing AVX2 on a processor that has
AVX-512. No Intel processor was measured. Run the line above after a Go upgrade.
