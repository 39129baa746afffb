# When the model is away

**The problem.** With the embedding service down, every default search waited 5 s and was refused, even one for a claim's number. And Ollama unloads an idle model, and drops the load
when the caller that began it hangs up. A load of over 5 s was therefore begun and cancelled by each search, for ever.

## What was chosen

A default search goes on by words. It is marked `partial` last of all, since a partial answer gets no corrections, and this one is whole as far as its words go.

| question | tried or weighed | chosen |
| --- | --- | --- |
| Who keeps a load alive? | A probe after the timeout: the load starts again from nothing. Every call outlives its search: no bound on connections once callers hang up | One job at a time outlives its search, for five minutes. After a pause that is the first, which began the load |
| When is the service down? | After any failure: one text that crashes it, or one caller with a short deadline, would turn meaning off for all | When a query has failed, or waited 5 s, and no call was answered since it began |
| When is it back? | When a later search tries: the first search after the recovery is by words, however late. At any answer: a service that always takes 6 s makes every other search wait | The gateway tries twice a second. Only an answer within 5 s counts |
| Refusals that won't pass, such as another model | | Also by words, with the cause. They are quick, so they begin no outage |

Against llama.cpp's server, with default searches over JSON, one run:

| the server is | first search | later ones | hybrid again after it is back |
| --- | --: | --: | --: |
| killed | 0.78 s | 4 to 8 ms | 0.44 s |
| paused | 5.0 s | 4 to 13 ms | 0.07 s |

## What real services do

Ollama's and TEI's handlers were read, and llama.cpp's server was run. No trained model could be had, so it served a BERT of four layers with random weights.

- Ollama answers 400 to any error of its runner, and 499 when it drops a load. TEI answers 424 when its backend fails. All were final, and now pass. Ollama's is known by words that no
  client's text has, since some services repeat the text in their errors. A text that crashes the runner three times is still blamed.
- llama.cpp answers 501 without `--embeddings`. That was repeated for 30 s, and is now final, with advice. It ignores `dimensions`, and refuses long text with a 500 whose words were known.
- The suspicion that a limit on batches is forgotten no longer holds: once it had been learned, 2,000 texts were each sent once. It is learned anew every ten minutes.

**The test for another model** (0.95) had met only mocks. The probe's similarity to the first model's, and how many of 60 queries kept their first result:

| served | similarity | same first result |
| --- | --: | --: |
| the same, in a batch; f16; q8_0 | 1.000 | 60 (not counted for the batch) |
| q4_k_m; q4_0; q2_k | 0.997; 0.995; 0.982 | 58; 59; 57 |
| every weight moved by 10%; 20%; 30% of its spread | 0.989; 0.955; 0.901 | 55; 52; 49 |
| the same weights, pooled by the first token; the last | 0.45; 0.47 | 6; 9 |
| other weights | -0.12 | 1 |

So the threshold stays. It passes quantisation, catches a wrong pooling, and misses a light fine-tuning. Trained weights may quantise worse.
The test for silent cuts (0.99) had room too: words added to a text that was read whole gave 0.63 to 0.82.

## Prefixes

They belong to the space, so nodes that differ don't connect, and a restore under others embeds the text again. Each part of a long text gets the prefix, and the probe gets none, since it names the model alone.
The cluster's `min_similarity` is stored under the space's name: it survives a restore, but not a change of model, for which it would be wrong.

## Counts beside meaning

Hybrid results with a count by words broke an invariant that nobody had listed: `audit verify` holds a total to be at least the documents shown. The trail now records which totals are by words.
0.3.1's verifier would still object, so until an upgrade is final a counted search stays one by keyword.
