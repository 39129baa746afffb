# A shift over two nights closed an id with a shared footer

- **Found by** a check of [merges that come in reverse](merges-imported-in-reverse-keep-last-hosts-readers.md), which a model ran.
- **It showed** when a feed moved b to c, and a night later the closed a to b. c shared only a footer with a, and was closed.
- **Cause.** Any sentence that b gained and c had counted as taken early.
- **Tried.** Passing over a taker that has b's old text and only part of its new. That leaks when c took one secret sentence.
- **Fix.** When a new move replaces at least half of a text, the record notes the giver and the sentences that stay. Those can't have come from that giver.
  A taker is passed over if it shares nothing else, they are half of the moved text at most, no other link leads to it, and [it has nothing new](edited-advice-taken-early-beside-footer-sheds-wall.md).
- **Test.** `TestAShiftOverSeveralNightsClosesOnlyTheIDsWithClosedText`.
- **Cost.** `replaced_by` and `kept_passages`, and up to two more reads for a move to an id in service.
  A sentence of a's that c served before it named b counts as c's own.
