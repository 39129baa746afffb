# A test of the console failed on a host whose disk was 80% full

- **Found by** CI, which refused 8d18f185 for it, after the same commit had passed twice on the same host.
- **How it showed.** `TestConsoleInDailyUse` waited 90 s for the cluster's light to turn green, before it pauses the gateway. The nodes' logs showed nothing wrong.
- **Cause.** The test was wrong. Its nodes use the host's disk, each warns from 80%, and a warning makes the light amber. Go's build cache had grown to 54 GB,
  and the disk was 81% full. With `TMPDIR` on a file system that was 84% full, the test failed with the same lines.
- **Wrong guesses.** An exception while drawing the chart, which would end the polling; an index node that stays a revision behind; a hidden tab.
- **Fix.** The test drops that one warning from the status that the page receives. It still needs a green light before the pause, and none during it,
  and any other warning still fails it. Accepting amber would have left the second check with nothing to show.
- **Test.** The same test, with `TMPDIR` on that file system.
