# A full index disk was never reclaimed

- **Found by** a model, which listed it with a script.
- **It showed** as puts that were refused for good, after half of the documents had gone from a disk that another file had filled.
- **Cause.** Compaction freed a file only once all of its live part was copied, and had no room for that.
- **Fix.** When it meets a full disk, it punches holes where garbage has been durably zeroed. It then moves 64 KiB at a time, and zeroes and punches what has moved whenever the disk is full again.
- **Test.** `TestAFullDiskIsCompactedWithLessRoomThanAFileHasLive`.
- **What failed first.** `durable.Zero` wrote a whole megabyte if any of it wasn't zero, which filled the holes again. It now goes by blocks.
