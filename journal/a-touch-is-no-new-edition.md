# A touch makes a version, but no new edition

## Problem

An import patches a file's date whenever the file is touched, and every file once after the upgrade to 0.4.0. A patch gets a new
number and new content, and several places took either for new text. The e2e helpers kept unchanged files' dates, which hid that.
With every file touched, three tests failed. In all there were five faults:

1. A load stored lost content again under a version that a person had patched. The patch was gone, and nothing said so.
2. A listing catch-up withdrew every file that the old cluster had touched after the backup.
3. Two walls that a person had released stayed after a catch-up. This went with the mend of the second.
4. A retraction of chunks was refused once the file had been touched.
5. If the restored store's history was gone, a touch there outnumbered the old cluster's edit, and replaced text stayed in service.

## Options

- **Go by `text_since` or the digest**, the first guess. Both say that the text is the same, and neither says who patched. A person's
  patch is in no source, and applications filter by it, so it must still close a document in a catch-up and keep a load from
  storing lost content. Besides, `text_since` starts again after a restore, whose numbers may jump.
- **Refuse to store any patched version again**, as 0.3.1 did. After the upgrade that is every file.
- **Record the keys that were patched.** `--metadata type` gives a file's key to the front matter, so a name doesn't tell whose it is.
- **Raise no number.** Kept copies, citations and the trail all take a number for one content.
- **Have the import say that its patch is a touch.** Chosen.

## Decision

A record that a touch made has the content and number of its *edition*, the last version that no touch made, and whether a patch made
that: at most 26 bytes. `keys/touch.go` has the rule. A patch that doesn't say so, or comes before protocol 8, makes an edition, so
doubt closes as it did. So does one that says so, but names a key which is none of a file's facts: at first the client's word was enough,
and a catch-up would have served the file without that patch.

A retraction of a whole document must still name the latest number, since `retract` may have chosen it by its date.

The test puts touches around each act of 14 histories in 16 ways, and wants what is served without them. It found a fault in the
mend: a list named the restored number, which no longer fitted once a touch had made the numbers jump. It now names the edition's.

## Whose key it is

The six names were not enough either: with `--metadata type`, front matter gives that key, and no import would bring a client's patch of it again.
A put now records which of them it leaves to patches, in 3 bytes, and a touch may name only those. A put of 0.3.1 recorded nothing, so its first touch takes
those that the document lacks. I turned down asking the digest whether it covers a key: that needs the text as it was put, which may be erased.

I had written that confined keys go by metadata, and so took a touch that a catch-up loses for a leak. They go by ids and folders, and no rule of access reads
metadata. So a catch-up still doesn't carry touches. It leaves a file its date and link from the backup, until the next import. To carry them it would need the
old cluster's content, and to withdraw such files was the second fault above.

## What is left

A touch in the restored cluster still counts as a client's write of that record. So a listed purge of it waits for the operator's
word, and the release of a hold that would refuse that purge is not listed.
