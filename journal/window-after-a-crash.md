# The window after a gateway's crash

**Problem.** With the second copy's node paused and the gateway's disk put back, a review saw `audit who` list 21 of 31
showings while `verify` passed. The disk still reached its anchor and its copy, so it looked like a crash.

**Options,** none of the first three built or measured.

- *Fail after every crash.* Sound, but then a failure says nothing, and operators learn to ignore it.
- *Wait for the second copy before each response.* It proves the end, for a round trip and a sync on every search.
- *Compare inode numbers or change times.* A snapshot of the device keeps both, and a harmless copy changes both.
- *Name the window without failing.* Chosen. The anchor records when the crash was found, and both commands say that
  the time from the last entry until then rests on the gateway's disk alone. If the copy later turns out to have more,
  the window becomes a gap, as before.

**The exit code, reconsidered.** The commands' help said that they exit with 1 if a trail is "uncertain", and they
printed `Uncertain` and exited with 0. An auditor has two jobs. A nightly check must stay quiet after a plain crash, as
the first release documented, or it fails for the 90 days of the history. Certifying one range must not rest on a disk's
own word. So the default stays, the help says what it does, and `--strict` fails for the window.

## An exit code of its own

**That choice was wrong.** A check at c850a07 paused the second copy's node, put the gateway's disk back by 0.3 s, and
made 20 showings vanish while `who` and `verify` exited with 0. A script reads the code and not the remark, so the default
told it that the list was whole. The two jobs above need two answers, not one answer and a flag: the window now exits
with 3. A nightly check gives `--from 24h` and hears of a crash once. `--strict` still gives 1.

**That exposed a second fault.** A gateway has 500 ms for its last anchor. When a whole cluster stops, the version store is
often gone first, so a clean stop was recorded as a crash. That cost only a remark before, and would now fail the audit after
every upgrade.

| option | why not, or why |
| --- | --- |
| Stop the gateways first in `picket up` | It does nothing for hosts that systemd stops one by one |
| Wait longer for the store | It isn't coming back |
| A closing frame in the trail | It would reach the second copy too, but changes the format that three readers parse. Not built |
| **Leave the last anchor in a file, and send it at the next start** | Chosen. A disk that goes back loses the file with the entries, so it can't vouch for a shorter chain. It is sent before the new chain opens, so no answer is uncertain in between |

What is left: a gateway whose store stopped first, and whose disk is then lost, gives a gap. Stops under c850a07 that were
recorded as crashes stay uncertain, since nothing shows otherwise.
