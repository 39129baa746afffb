# The layout

`internal/` had 30 folders with no order among them. The gateway was one struct, whose every file could reach every field, and `index/shard` had 59 files with four jobs.
`audit` imported `gateway` and `admin`, and the public client imported a part of the gateway.

## What was chosen

Folders are layers, and `depguard` lists what each may import. The move changed no behaviour. It was done by a program that used the type checker to move files,
export only what crossed a new boundary, and qualify the uses. Four things differ from the layout that was proposed, each because that had a cycle of folders.

| proposed | built | why |
| --- | --- | --- |
| `cluster` has configuration, the node and operators' commands | `cluster`, `node`, `operator` and `admin` | Everything imports the configuration, and the node imports everything. One folder would be both the bottom and the top |
| no place for small leaves | `base` | The client shares `admission`, `header` and `refusal` with the gateway |
| `audit` has the service too | `gateway/audit` | The service needs credentials and the table of calls. The trail and the verifier don't |
| `index/segment` has the segment | It has a segment's files and catalog | A segment's live state is the shard's: its slots point into the shard's tables |

The gateway's struct became five: a `view` that all share, `read`, `write`, `secrets`, and what joins them to HTTP. Two calls run against that order, and are set as fields at the start:
the first list of secrets is a write, and a load waits for the index by a search.

## What went wrong

- Exporting a method can change what a call means without an error. `searchHost.AtSnapshot` wrapped `atSnapshot`, and `longSearcher.start` wrapped `Start`. Each would have called itself.
  In the other direction, `marks.setSpan` overrode the embedded bitmap's, and stopped doing so when only that one was exported. An interface's missing method showed it.
- I expected retention to come out of `write` as a package. It can't yet: a put copies what a hold covers, and copying stages content as a put does.
- `schema` imported `text`, for the types of fingerprints that records store. Those are now `schema/markset` and `schema/traceset`. The tests of whether a value could be a sentence came along, since a record withholds values by them. Only `text/metadata` is still imported.
