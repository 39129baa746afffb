# Three leads about the cluster

## Pebble's errors were told apart by their wording: mended

Pebble marks neither a table whose size differs from the manifest nor an options file that names another comparer. Three phrases from its errors decided whether
a replica set its files aside and was repaired, or stopped for an operator. A new wording would have turned a repair into an outage.

Calling every unmarked error damage would set aside the files of a newer release, or ones that only lack a permission. So after a failed open, `disk/manifest.go` looks
for itself. It gives the options file to Pebble's own check, and opens the database read-only, without the check of consistency, to compare each table's size.
`FuzzDamagedFile` passes unchanged.

## One grant took 26 s to become searchable: not reproduced

It was seen once in about 800, on eight small shards, and no record of that run is left. The attempt had eight shards of three replicas on four busy cores, with
puts and grants arriving throughout. It made 3,000 grants, in equal parts to a document, through a new folder and through a new group, and searched for each at another gateway.

| searched by | median | 99% | slowest |
| --- | --- | --- | --- |
| words | 0.07 s | 0.18 s | 0.25 s |
| vector, after that | 0.09 s | 0.24 s | 0.40 s |

Reading found no wait of that length on a grant's way. A follow goes to every store replica within 0.4 s, and missing content holds back only versions. The run had no
faults, which the first may have had. A delay of over 30 s now [makes the answer partial](replicas-far-behind.md).

## `TestRetractionStorm/paused` gave a partial answer on two cores: not reproduced

The half of the test that allows no partial answer passed 8 times of 8 on two cores beside other tests, and 4 of 4 beside twelve busy loops.

By reading, one way remains. With one replica paused, a shard is left out if its other two are both silent for 200 ms while another shard answers, as a stalled disk
or host could cause. That answer is rightly marked. Counting only the replicas that are up would make it 300 ms, but nothing shows that this was the cause, so it is unchanged.
