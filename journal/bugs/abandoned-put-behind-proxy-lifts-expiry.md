# An abandoned put behind a proxy lifted an expiry

- **Found by** the journal's own list of gaps, through a script, which a model ran.
- **It showed** when a bare put waited for a shard, its caller left, and a person expired the document.
- **Cause.** The gateway took the proxy's open connection for a waiting caller, and gave the put a newer basis.
- **Fix.** A bare write that is held up for 250 ms gets no basis from after it was read. A caller that gives up sooner, or in a queue of quick turns, is still not covered. See [the options](../confirming-a-document.md).
- **Test.** `TestABareWriteThatWasHeldUpUndoesNoLaterRestriction`.
- **Cost.** A slow bare write that is overtaken is `unavailable`, and must be sent again.
