# A purge's receipt forgot the first place of an archive that had been copied

**Found** by an independent check of the operator's tools, run by a model. It restored the purged text from that place.

**Cause.** The record was filed under the archive's id, which a copy shares, so the second `archive start` replaced it.

**Fix.** Each further place has a record of its own. The first keeps the key that 0.3.0 gave it. A place from which the archive was moved is named too, since Picket can't tell that from a copy.

**Test.** `TestAReceiptNamesEachPlaceOfAnArchive`, seen to fail, and the finder's script.
