# trail-stays-on-one-host-after-a-hiccup

- **Found by** a model, testing disk faults.
- **How it showed.** After two seconds of silence from the other hosts, a gateway kept both copies of its trail on its own host for ten more. Losing that host lost the entries of over a thousand responses.
- **Cause.** Better keepers were looked for every 10 s, and a node that had failed was passed over for as long.
- **Fix.** While its keepers are nearer than they could be, a stream looks every 200 ms, and tries even a node that has failed. No response waits for that: the near keeper stays until the far one has caught up. Forgetting failures altogether would have let two far nodes with hung disks take both places for ever, so a failure still counts while no keeper follows, and a node that has not failed comes first. It costs a few rounds of pings a second, only during a fallback.
- **Test.** `TestTheCopyLeavesTheMachineAgainAsSoonAsItCan`.
