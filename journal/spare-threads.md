# A gateway ran out of processors, not of cores

**Problem.** [At full size](where-the-time-goes.md) a gateway's machine was 23% idle at 2,000 searches a second, and yet 40 goroutines waited to run.
In its trace of 2 s, Go's four processors were taken 98% of the time: 3.0 by goroutines, and 0.9 by system calls, nearly all of them syncs. The process used 1.6 cores.
