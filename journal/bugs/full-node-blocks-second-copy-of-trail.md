# One full node kept a trail's lost copy from being made again

- **Found by** an independent check of the core, run by a model.
- **It showed** as lost readings, once the gateway's disk went too.
- **Cause.** Each pass offered the copy to the best node that answered, and forgot its refusal.
- **Fix.** A pass, and a node that is being retired, go on to the next node.
- **Test.** `TestAFullNodeHoldsUpNoSecondCopy`.
