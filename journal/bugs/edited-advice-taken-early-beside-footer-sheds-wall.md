# Edited advice, taken early beside a footer, shed its wall

- **Found by** an independent check of [shared footers](shift-over-two-nights-closes-id-with-shared-footer.md), which a model ran.
- **It showed** when b's move to c came a night before a's to b, and c had a's advice with one word added, or as its title.
- **Cause.** c was passed over since the only exact sentence that it shared with a was its own footer.
- **Fix.** A taker is passed over only while every sentence of its chunks, title and metadata is its own earlier one or its giver's.
- **Test.** `TestAFooterSparesNoIDThatHasAdviceInAnotherForm`.
- **Cost.** An innocent c with that footer is closed if it has anything new, even a date in its metadata.
- **Left.** A c that shares no exact sentence with a is still not reached.
- **Script.** `edited-advice-taken-early-sheds-wall` shows what is left.
