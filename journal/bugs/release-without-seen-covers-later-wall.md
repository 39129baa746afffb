# A release without `--seen` covers a later wall

Found by an independent check of loads, run by a model. **Mended:** see [what an answer covers](../what-an-answer-covers.md).

**How it shows.** A person reads a question, a second wall joins it, and `picket review --release` lifts both. With `--seen`, and in the console, the answer is refused.

**Cause.** The command doesn't know what its caller has read, or when.

**What was considered,** and not built:

- Refusing only a question that has grown since it was opened. One import adds to a question in several writes, so that is nearly every question.
- Remembering the last listing in a file. It misses what was read in the console, by the API or on another machine, as in the script.
- Requiring `--seen`. That mends it, but breaks every program that releases by name, and the release of several names at once. It belongs in a release that may change commands.
