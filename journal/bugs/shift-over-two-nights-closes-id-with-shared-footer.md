# A shift over two nights closes an id with a shared footer

Open.

- **Found by** a check of [merges that come in reverse](merges-imported-in-reverse-keep-last-hosts-readers.md), which a model ran.
- **It showed** when a feed moved b to c, and a night later the closed a to b. c shared only a footer with a, and was closed.
- **Cause.** Any sentence that b gains and c has counts as taken early.
- **Tried.** Passing over a taker that has b's old text and only part of its new. That leaks when c took one secret sentence. The two differ only in
  c's earlier sentences, which nothing records.
