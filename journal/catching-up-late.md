# Catching up late

*Outdated for feeds and parents: [a catch-up now repeats both clusters' moves](a-catch-up-repeats-both-clusters-moves.md).*

The rule: catching up before or after an import gives the same restrictions and holds, and every run names what is still lacking.

## Files that have moved

The plan was to merge the records, and then replay retractions and holds as store commands, so that the store's walk would follow both clusters' links.
Reading the walk ruled that out. A link starts at a version number, and merging raises the old id's number past our link. The old cluster may also have
moved the file to an id that none of our links starts from. So catch-up runs the store's own walk (`versions.Tracer`) over each cluster separately,
from the last version that they share. It gives our places what theirs have, and joins them with a guessed link.

The permission store's links were written through a command that cut the new id's links, and that dropped their kinds and the spellings.
They are now merged key by key. An exact link between documents arrives as a guessed one, since this path may grant nothing.
A differential run of random histories, which a model wrote, then showed that a revocation made here that left only a pin didn't follow the old cluster's
rename. Such pins, and lowered clearances, are now repeated too.

## Corrections

A version that was put here can't be told from the retracted text by its record. Comparing it with the survivor's marks would close most honest
corrections, which share sentences with what they replace. The store's history says whether the same retraction came first here, and that decides.

## What is listed, and the exit status

The lists are keys in the version store. `origin` is one record, and a night's documents would not fit. Whatever is listed gives exit 1. A later direct grant is not listed, and gives 0:
a list from an older disk could have the operator repeat a grant that was since revoked. A file that has moved since stays listed under its old id, and retracting that id
would retract the file, so `--allow-unrecovered` is the way to finish.

`status` does not fail for missing held text. Operators wait on it after a release, before the index disks turn up.

## A person's repeated placement

Pinning every placement that changes nothing was tried, and failed two of the permission store's twins: the pin kept `folders` out after the feed had left,
and didn't follow a rename. It is now done only where a move can have been lost, in a store that was restored or is on hold for a loss.

## Disks that come one store at a time

Storing the pairs of giver and taker would not have helped where the version store never turns up, so they are derived from our own links. The first try traced
through the links that an earlier run had brought in, and took a cut for a copy, since the whole file seemed to have moved on. Those are now hidden.

## Newer versions

They are recovered unless a client's write bears on them (`catchup_touched.go`). Screening those against what was retracted or walled here is an import's work.
A recovered file is served, so a later copy of it is a plain copy, as in the old cluster. If the import comes first, it can't tell the file from its copy, and walls both.

A write that changes nothing leaves nothing in a store's history. The record of closings can't stand in: it has only hashes, and no authors. So each saved root
changes a key, and a restored cluster notes each document that it confirms, once. A revision in that note would have made every unchanged night rewrite them all.

## Kinds of keys

`kinds_test.go` says what a backup and a catch-up do with each kind of key, and fails for a name in `internal/schema/keys` that it lacks. The register of files
without text is merged entry by entry.

## Suspensions under other names

Catch-up writes a feed's suspension as a person's, which the store repeats under every name, so the claims need no merging. A whole copy of the store has them.
