# The version gate of rolling upgrades

The range is now 7 to 8, and older data opens: see [dropping-old-gates.md](dropping-old-gates.md).

## The problem

One exact number covered frames, messages and commands. Nodes with different numbers refused each other, and a leader wrote
its binary's number into every entry. So each upgrade stopped all nodes, for an estimated 3 to 12 minutes, with no way back.

## What was built

- A binary has a range. A caller offers all of it by ALPN, and the node picks the newest in common.
- A store's protocol is in its position. The entry that mints its history sets it, and a command raises it. While it is 5
  nothing is stored, so the data of earlier releases needs no migration for it.
- Each node asks one replica of each store once a second, and takes the lower. It notes that on its disk before it uses it.
- `finalize` asks every node, has every node promise, writes to each store, and waits until every node has learnt of it.

The range is now 5 to 6. A store whose last command or hearing was logged by 0.2.0 or earlier rises to 6 in the entry that ends its first hearing, since those releases can neither
run beside this one nor be gone back to. I considered a mark in each node's directory instead, but an empty disk has none, and a dead node would hold up the raise.

## Options

These were decided by argument. None of the rejected ones was built or measured.

| question | rejected | why | chosen |
| --- | --- | --- | --- |
| A node goes back during `finalize` | Ask all, then write | One that goes back in between is left behind. If two replicas do, the store stops | A durable promise first. A node either can't promise or can't go back |
| An interrupted `finalize` | Take the promises back | That races with another `finalize` that relies on them | Promises stay, and `upgrade status` says so |
| The protocol of an entry | The leader's stamp alone | A new leader may propose before it has applied the raise. A command of 6 would be applied as 5 | The higher of the stamp and the store's own |
| A new cluster | Stamp the mint with the binary's newest | A leader may propose a second mint before it has applied the first, and would raise the store unasked | A field that counts only if its mint does |
| Where it is kept | A key in the store | A restore would write it as data, and the leader needs it for each entry | The position |
| A node's record | A small file | It can be torn or damaged, and needs a rule for each | The names of empty files |
| An old binary with an empty disk | Refuse it at the handshake | Its connection may be older than the raise, and it would not learn why | Each call is checked. Two calls stay open, by which it learns and exits |
| The test's second binary | A linker flag, or a build tag | The first makes a constant a variable. The second puts a test's file in `wire` | `go build -overlay`, with one line changed |

## What it costs, and what it leaves

- Two small calls a second from each node, and one atomic load for each call served.
- The way back ends when `finalize` begins, not when it ends.
- A store whose every disk is emptied mints again at its leader's newest. In the middle of an upgrade that ends the way back,
  and nodes with the old binary exit. A cluster that is restored from a backup is new too.
- If all of a store's disks are put back to before a raise, the other nodes keep the higher protocol. `finalize` raises the store again.
- The simulation is one binary. Its earlier build only lacks notes and seals, and founds stores of protocol 5. `picket chaos` and `picket bench` mix real builds: see [the measurements](zones-under-load.md#the-rolling-upgrade).
  `e2e/rolling_upgrade_test.go` has a next protocol that differs in nothing but its number, and stages the interruptions by making `finalize`'s own calls.

## How it was checked

That test passed in 54 s on 8 busy cores, with no search refused or partial while nodes changed binaries. With a bug planted, by
which leaders stamp their binary's newest as they used to, it fails: an old replica stops at an entry of protocol 6.
