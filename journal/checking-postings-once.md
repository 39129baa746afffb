# Checking postings once

**Problem.** A mapped file may go bad at any time, so a search verified a CRC for each 512 bytes that it had read (`scrubbing-segments.md`). A user's runs are mostly one document long,
so it wanted 32 bytes and read 512. In the profile of a shard of 7.5M rows that was 38% of a call by words.

| option | |
| --- | --- |
| Check each block the first time, and remember that | The page cache drops a page and reads it again, unchecked. Not built |
| Lock the mapped file, and check it once | It needs a privilege, and a write to the file still shows in the mapping. Not built |
| Read the whole file into a second `Index`, and swap | No races, but all or nothing, and a node of 8 GiB can't hold 4.6 GB twice while it copies. Not built |
| **Replace the mapping in place, 8 MiB at a time, with `mremap`** | **1,153 to 674 µs a call, and its p99 from 8.5 to 6.0 ms.** Readers keep their addresses, the page cache shrinks as the copy grows, and any share of a file can be copied |

Those two runs were of separate processes, a minute apart. The copy goes from the file's end to its start, so if memory is short it is the wordings that stay mapped, which are read least.

## The race

Verifying follows reading. A search could read damage from the file, and then verify the sound copy that had just replaced it. So a part is marked as changing before the move, the file is checked
once more after it, and a verifier reads the mark after its checksum. I first had it read the mark before, which fails if it is descheduled in between. Giving a part back is simpler: the mark goes first.

## A merge on a node of 8 GiB

I told a shard of 7.5M rows that it had 7.7 GiB, and merged all of it while checking every search's hits. Nothing enforced the limit, so the page cache was not squeezed as it would be on such a node. Its anonymous memory stayed under 6.6 GiB.
The benchmark's own heap is larger than a node's, so 0.7 GiB of wordings stayed mapped, and the merge took up to 0.3 more back.

At first, searches took 6 to 9 ms for half a minute after the merge, against 0.7. The new file was copied as far as it fitted, and parts were then given back for the bounds, which had left the page cache by then. Now the copying leaves room for them.
**One window of 8 s around the handover still had a mean of 4 ms.** I did not find its cause, nor time the old code there. The bounds were back about 55 s after the merge.

## What it costs

- **The system can't take the copy back.** Before, a node without the privilege locked nothing, and only slowed down when memory ran short. Now it could be killed. So it looks at the host and its control group every second,
  and gives back what it takes to leave a sixth. Something that takes more than a sixth of the memory within a second can still kill it.
- The scrub now reads the disk, where it read the page cache. For a file that is wholly copied it works a thousandth of the time, not a hundredth, since damage can no longer harm a search.
  It still drops a damaged file with its sound copy, and makes the postings again from content. Saving the copy instead would be quicker, and is not built.
- A patch writes to both. Other systems than Linux have no `mremap`, and verify each read as before.

`TestAFileIsLockedOnlyWhileThatIsAllowed` and `TestLockingLeavesASixthOfTheMemory` were rewritten for the new calls, under their old names.
