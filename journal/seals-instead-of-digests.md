# Seals instead of a digest in the mirror

**Problem.** Text comes from the index, which is not trusted, and two puts may race for one version number. The
first plan kept a digest of each version in the mirror. But a search returns one chunk, and a digest of the
whole document can't check one chunk of 10,000.

**Options**, compared on paper only:

| option | cost |
| --- | --- |
| Fetch the whole document for each result | Up to 64 MiB for 100 bytes |
| A Merkle root in the mirror | 16 to 32 bytes a document in every gateway; leaf hashes stored; a proof built for each result |
| A digest for each chunk in the mirror | 150M × 8 bytes: 1.2 GB of a 2 GiB budget |
| A random content id in the mirror, and an HMAC stored with each chunk | 8 bytes a document in the mirror; one HMAC a chunk at put, two at read |

**Choice.** The HMAC (83a37fe). The id is never reused, so the seal binds text to one put, and index nodes lack
the key. What it gives up: a restore under another secret must seal everything again.

Because a passage checks alone, shards can send the text of their best candidates with the candidates, and most
searches need no second round trip.
