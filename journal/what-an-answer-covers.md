# What an answer to the review queue covers

**The problem.** Two bugs let a release open what its reviewer never saw.

- An answer for one holder removes every path over that holder's hops, so it also frees whatever has passed on from the holder. But the holder's listing, its state and the outcome had only its own rows.
  A sentence that moved on to a memo between the listing and the answer was released with a state that still matched, and no question was left for the memo.
- `picket review --release NAME` without `--seen` answered whatever was open when it arrived, such as a second wall that had followed since the listing.

**The rule.** A listing, a state and an outcome all have exactly the rows that the answer would change. One function, `rowsOver`, finds those from the hops that go to the stores, so the three can't drift apart.
It also ended a third bug without a case of its own. A release under a file's old name said "answered already", since the old id had no rows. Its hops still reach the new id, so the state now differs and the answer is refused.

The other way to make them agree was to narrow the answer to the holder's own rows. That needs a new effect in both stores, and leaves a memo walled for a reason that a person has just called wrong.

## A release that names no state

| option | why not |
| --- | --- |
| Require `--seen` | It breaks the documented command, the release of several names at once, and every error message that gives the command as a remedy |
| Ask at a terminal | Scripts and the API stay as they were |
| Refuse a question that has grown since it was opened | One import adds to a question in several writes, so that is nearly every question |
| Remember listings in a file, or in the gateway | It misses a listing in the console, or at another gateway |
| Store a hash of each restriction that a key was shown | Exact, but 8 bytes each: 160 KB for 20,000, written by each listing and held by every mirror |
| **Store the time of the queue's newest restriction, for each key and listed name** | Chosen. About 20 bytes, written only if the queue has grown, and only for keys with `lift` |

A release is refused if the key has been shown some of what it would lift, and not all. A key that has never listed the thing has read nothing that could be stale, so its release is its own word.

The restrictions' times weren't enough. In a review with real imports, more text came to a listed file, from the same giver or from a second with the same wall. That
added no restriction, so the release opened text that nobody had been shown. A pair's record now says when it last gained evidence, and that time counts too.

Its limits: people who share a key share its last look, and `--seen` is for them. A restriction whose entry is dated before the newest one that was listed counts as shown, which needs the two writes and the
listing to fall within the clocks' half second. The note is housekeeping, so a listing succeeds even if the note can't be written.

**Cost.** Each row's state now follows its hops. With an index of the entries by hop, `BenchmarkQueue` lists 20,000 holders in 0.3 s on a busy machine.

**Tests.** `reach_test.go`: four ways to release one holder, each against a memo and a wall that come later, and 60 seeded queues in which no answer may change an object that wasn't listed for it. All four tests failed with the two checks switched off.
