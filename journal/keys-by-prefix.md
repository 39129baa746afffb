# A confined key names only ids with its prefix

**Problem.** 0.3.1 had two kinds of confined key, and four open bugs in them. `journal/bugs/` has some twenty more that were mended one by one.
Two causes bred them. A key of folders reached whatever lay in its folders, which changes while a write is under way, and the version store
can't read folders at all. And no read was confined, because an import of files must compare its files with everybody's.

| option | verdict |
| --- | --- |
| Compare parents again in the version store | It would need the other store's state inside a state machine |
| Keyed hashes of sentences, or matching in the gateway | Each guess then costs an import, and still works: see [the bug](bugs/confined-key-confirms-guess-at-other-files.md) |
| Import files, comparing only within the prefix | A copy of a walled file would be served by plain use |
| Turn a stored key of folders into one of prefixes | It would gain what people had moved out of its folders |
| **Prefixes only, in reads too; no files; stored keys of folders are refused** | Chosen. `confine.Check` reads no state, so nothing can race it |

The permission store keeps the premises of old entries, in `folder_keys_old.go`.

**Refuse a read, or filter it?** etcd refuses. I began so, but a load checks the names of all its rows before it knows which are another's, and a
refusal there would stop its other rows' revocations. So a read answers as if nothing else existed. Other ids leave the request before it runs.

**What the first version missed.**

- A page token holds the stored key at which the next page begins, in base64. A confined key's are now encrypted.
- `text_from` was never checked, and a put tells which chunks match the giver's retracted text.
- A refusal suggests names that differ in case. Filtering the suggestion afterwards is wrong for `longer`: another's `marine-2` could displace
  the key's own `marine/x`, and a row that was cut short would pass as a grant on `marine`. So the mirror takes a filter.
- Hiding everything outside made a leak. A load in steps walls what it moves from all viewers above it, and could no longer list the viewers of
  a company's folder above its own. They would have read the old text until its replacement. `DescribeAccess` now tells just those viewers.

**What a key still learns.** Whether a user or group exists, since it must name them. Revisions and the number of pages, which count others' writes.
And what an unconfined caller has linked to its ids: a parent with its viewers, or the other end of a move. Its restrictions follow such a move,
as promise 9 requires, and an error about that can name the other id.

`TestAConfinedKeyLearnsNothingOfOtherIDs` sends every method of the API to two clusters that differ only outside the prefix.

## What the review found

- **A line of departures named the key's folder, and closed another's document.** `picket lift` has one line for a revocation, however many things have left its holder.
  The gateway saw only the holder, so a key with `lift` opened a document that a person had moved out of its folder. A rule about names holds only while a request's
  names are all that it changes. The store now refuses such a lift, in `confined_departures.go`. Lifting only the key's own part would need a second copy of the frozen rules.
- **Fields came faster than `confine` learned of them:** seven in the ten minutes of one rebase. `fields_test.go` now fills each text of each request and answer with
  another's id. A field that gets through fails the test until it is confined, or listed with its reason.
- **An export with another's departure stopped a confined load before its walls.** Such a row now counts as a bad one, so the rest still closes.
- **Page tokens had a cipher of their own,** under "the oldest secret". A gateway that has yet to read the list of secrets has them in the other order, and a removed host
  has that secret for good. They now use `token.Codec.Seal`, as a search's do.
- Left as it is: `still_allowed` tells a key whether a user is in a group that it has granted to. Without it a revocation would seem to have worked.
