# Vectors that belong to their text and their model

Five scripts showed four ways in which a stored vector was not the cluster's model's vector of the whole of its chunk. All of it
has been run only against mocks, so both thresholds below come from reasoning and not from measuring real models.

## A copy that is edited and put

`GetDocument` returned the vectors that the gateway had made, and a put took any vector for the client's. The removed sentence then
found the chunk at 1.00.

| option | why not |
| --- | --- |
| Mark made vectors in the blob, and don't return them | A new format, and nothing that 0.3.1 stored has the mark |
| Return no vectors unless asked | Breaks programs that read them, and a copy loses the client's own |
| Hide a hash of the text in the vector's low bits | Misses stored vectors too, and needs enough dimensions |
| Compare each put with the stored version | A fetch for each put; misses a copy to another id, and one of an older version |
| **`Chunk.vector_of`, hashes of the vector and the text, set by reads** | Chosen. It stores nothing, so it covers old data, exports and copies |

That alone failed a client that rebuilds each chunk from the fields that it knows: in a review, the removed sentence still found the chunk at 1.00. So a put
that brings vectors to a cluster with an endpoint is also compared with the stored version, and with those that it comes from, at the cost of a fetch.
What remains is a client that drops the field and also rounds the numbers, or puts a copy of an older version or of another document.

## Another model at the URL

The answer's `model` is no evidence: proxies rename, and a pulled tag keeps its name. Embedding a stored chunk again would need no
record, but sends text out, and clients' own vectors may have had a prefix. So a fixed sentence is embedded.

A probe on a timer leaves a window in which wrong vectors are stored for good, and misses a balancer with one wrong backend. The
sentence therefore rides in every call, for about 12 tokens. A service that takes one input a call gets it straight afterwards.

Its vector is a control record of the permission store, because those go with backups and the version store's don't. A file on each
gateway would be lost with its disk, and gateways could disagree. The key names the space, so a restore to a new model starts afresh.
A search of an empty cluster records nothing, or one try with the wrong service would spoil it. An upgraded cluster believes the
first answer that it gets. The bar is a similarity of 0.95: a close fine-tune of the same model may pass it.

## One text that the model fails on

A refused call is halved, but only once the sentence alone has been taken, so a wrong model's name costs two calls and not 500. A 500
counts against the texts after three of them, with the sentence taken in between. Bad numbers in a 200 go the same way.

A load stores the chunk without a vector and names it. Refusing only that document would have left its old version in service, and
withdrawing it would hide text that words can find. A plain put has no outcomes to say so in, so it stays refused, now by name. The
next import finds the file unchanged, and neither retries nor names it again.

## Text that is cut silently

| option | why not |
| --- | --- |
| A setting for the window | The default would be wrong for someone |
| `usage.prompt_tokens` | It is the sum for a call, and some services leave it out |
| Parts of at most as many bytes as the window has tokens | At 512 tokens, splits every chunk over 512 bytes, though most fit |
| **Send the text again with half as many words added, and split it if the vector stays** | Chosen. It needs no tokenizer |

That would cost every text 2.5 times its tokens. So each gateway first tries filler of 256, 512, … one-letter words, as far as its texts
need and again every ten minutes, and spares texts with fewer bytes than that. A service that refuses long filler is spared altogether. The cost
remains for long chunks at a service that cuts. A service that cuts the beginning of a text is not noticed.

Similarity over 0.99 counts as "stayed". A test with two words repeated 75 times was split although it fitted, which is the harmless error.
My first version took a mock that gives every text one vector for a service that reads nothing. It split every chunk down to 128 bytes, and an import under a quota
was billed 424,000 tokens for a file of 202,000 without ending. Now the added words must at least differ from the filler by themselves.

## Limits on batches

`pace` doubled the batch after each quick call, straight back into the limit. A limit is now kept for ten minutes, once the halves of
a refused call have all passed with no text at fault.
