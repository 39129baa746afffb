# keep-superseded-refuses-repair-put

**Found by** two independent checks, the other as kept-versions-block-puts-after-going-back, both run by a model.

**How it showed.** With `--keep-superseded`, a document whose content was lost could never be put again, although `status` asked for that.

**Cause.** Content that every index node lacks was treated as content that is out of reach.

**Fix.** Once every index node has answered that it lacks the version, the put goes ahead, and lists it as kept by a copy without content. `status` warns of it until its time is up, and fails while the document is held. `ReadKept` says that it is lost. A majority's word is not taken, since the node that is away may have the only copy. A hold on a lost live version is still refused, and now says to put or retract the document first.

**Test.** `TestAPutReplacesALostVersionAndTheLossIsReported`.

**Cost.** Such a put waits while any index node is down. The version store has a new key, `keys.LostPrefix`, from protocol 4 on.
