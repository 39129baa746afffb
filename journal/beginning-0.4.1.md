# Beginning 0.4.1: protocol 9, the saved data, and the list of bugs

## Protocol 9

It was begun, with format 8 for backups, before any fix changed a store. The data, the imports, the stores' logs and the commands' fields of 0.4.0 were saved from 5c4910b0.

A copy of that release recorded every entry that its state machines applied in the tests of the stores, writes, SCIM, the importer and the connectors. Of 23,372 logs, 2,505 are kept: a random sample of those under 40 KB
that have protocol 8, with a quota for each package. Each digest is that of two replays by the release. Unlike 0.3.1's, they were not chosen by coverage, and none is from `e2e`.

**`wire.OldestProtocol` is still 7,** so the gates of 0.4.0 have outlived their release. Raising it means that a gateway does all of that release's `finalize` by itself, and it touches the files that most fixes changed.
Six tests had taken "one protocol behind" to mean 7. They now found their stores at 7, with a binary that speaks 9, so no test runs a binary that lacks protocol 8.

## The known issues

The list said that 2 bugs were open, and checks by models had scripts for 160 more. Those that are still open, and the new ones, are now in `faults/`.

| choice | why |
| --- | --- |
| CI runs only the scripts that are quick and decided by no race | On a busy machine two that provision a second domain timed out, and two lost their races. The rest are named in `notes.toml`, and run by name |
| A bug without a script is listed all the same | Leaving those out is how the list came to say 2 |
| Two of the seven "cases that no system can mend" are bugs again | Each has a fix to try |

`samba-keeps-deny-of-group-that-was-left` showed its bug when it was written, and on a later machine it doesn't, with the same binary of Picket: Samba lets the user in. The cause wasn't found, so it may miss.

## Tests that had become weak

The late joiners of `base/admission` were held to 0.7 of capacity. In 80 runs the share was from 0.79 to 0.89 whatever the seed, so a bound of 0.78 on each run would fail about one CI run in fifty.
Each run keeps 0.7, and the mean of eight must pass 0.8. The test of claim files has a fixed seed.
