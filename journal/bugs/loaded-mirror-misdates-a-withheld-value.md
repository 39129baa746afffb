# A mirror that had just loaded misdated a withheld value

Found by a model, by reading, while it changed how shards treat a doubt.

**How it showed.** It was not seen on a cluster. A shard that lagged behind a verdict would not have been told to leave the value out, so a right guess at it could have made an answer `partial`.

**Cause.** A record doesn't say when its values were compared. A following mirror notes the revision, but one that loads took that of the retraction.

**Fix.** After a load, whatever is withheld counts as withheld at the load's revision.

**Test.** `TestALoadedMirrorTakesEveryEarlierShardToHaveAWithheldValue`.
