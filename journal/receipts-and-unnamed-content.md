# What a purge's receipt waits for

A receipt asked each index node about the ids that the purge knew. But text also lies in blobs that no record names: copies that a sweep
has dropped, those of a put that was skipped or never committed, and superseded versions at a file's earlier ids.

| option | for | against |
| --- | --- | --- |
| Derive every copy's id from its document and version | No waiting | A copy is staged before its version has a number, and copies of earlier releases have random ids |
| Record the staging epoch in the purge, and wait until it has closed and a sweep has run | No state on the node | A new field and a migration. A gateway that read the old version before the purge can stage it in a later epoch. Every purge waits |
| **The node waits for whatever was unnamed when it was first asked** | No format changes. A quiet node answers as soon as before | A node that restarts begins the wait again |

I added the epoch's field first, and took it out before anything had stored it. The sweep already visits every blob that isn't live, so it only
has to remember since when each has been there. A blob counts as unnamed until it is judged otherwise, so a sweep that can't reach the store,
or meets a partition that is loading, clears nothing.
