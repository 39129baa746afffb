# Links between files

This describes the importer of 0.2.0. [Four exact rules](traces.md) have replaced its guesses.

The importer had four kinds of link, each found from samples, and each carrying other restrictions. It now has one list
(`tree/links.go`), from which the permission copies, the puts' givers, the transfers and the withdrawals are derived.
The rule: if a sentence leaves one file and enters another, its restrictions arrive first, or the file isn't loaded.

## Options

| question | chosen | also considered |
| --- | --- | --- |
| Where do all sentences come from? | The disk for unchanged files, the shards for the others | Storing them all: 4 bytes a sentence in every listing, and old records would still be samples. Reading only files whose sample matches: misses one clause between long files |
| Does expiry follow one clause? | Yes; nothing else keeps expired text out | Only with a third of the file: serves expired text |
| Does a retraction of the whole? | No, only its marks | Tried for returning clauses: it took whole innocent files out of service in the property test |
| What is boilerplate? | What unrelated files have by themselves. Drafts don't count, and files that were seen to copy it count only once four have or had it | Any two other files: misses a file with drafts. Only 16 files: tried, and 14 of 24 histories hid something innocent |
| How does a clause reach an unchanged file? | `Transfer.left`, before any put | Withdrawing and putting the giver again: makes the host its later place |
| What is kept of cut text? | The last cut, and 4,096 sentences before it | Everything: a file that is rewritten nightly grows without end |
| Do short sentences link across imports? | Under 40 letters, only if no unrelated file has had them and they are no headings | None under 40: served a diagnosis. 60 and 80 spared one or two more files in 269 |

## What the guesses hide

The property test of documents has two to six files that all share one paragraph. In 14 of 150 histories that paragraph is held back
from an innocent file, after it left a file from which it was retracted. No other text is, and the import lists each.

Honest nights were run on the sample data, as files: half at first, and then each night some added, half as many deleted and as many
edited. Every deleted file was restricted first, which is the worst case. No night needed an operator.

| files added | restriction | files restricted by a guess, in release 0.1.2 | now |
| --- | --- | --: | --: |
| 240 contracts | a wall | 3 | 7 |
| 240 contracts | a retraction | 2 | 6 |
| 29 policies of one company | a wall | 2 | 10 |
| 29 policies | a retraction | 0 | 8 |

I had guessed that headings caused most of these. They are mostly whole sentences that the documents do share.

A later run, of three seeds over two folders, walled each file as it was deleted or edited. It compares the code before and after
renamed givers, short sentences and other hosts were followed. No import failed.

| files added | hosts | files walled by a guess, before | after |
| --- | --: | --: | --: |
| 723 contracts | 1 | 35 | 40 |
| 723 contracts | 2 | 35 | 45 |
| 87 policies | 1 | 24 | 25 |
| 87 policies | 2 | 23 | 27 |

## Costs

In one run against in-process stores with 3,000 files, a night with 600 changed took 0.37 s against 0.28, and importing one file of
another folder 0.16 s against 0.04, since it reads the rest. A split into 3,000 parts at first saved the giver's record once for each,
past the limit of a write, and read and decoded it several times for each. Each is now done once.

## What is left

- A sentence that stays in unrelated files links nothing: a copy of theirs looks the same.
- A retracted chunk is remembered as cut even if it was corrected, so its old text is held back in an unrelated new file.
  Forgetting it whenever its file gained text was tried, and served a clause that moved over two nights.
- Of a file that an earlier release withdrew, only 24 sentences are known, unless a hold has kept it.
- Text from another host that a file of this host keeps too counts as copied from that one, until the other host imports.
- Marks that reach a file outside the import wait for its next import if it has changed, or is on another host.
- Hashes have 32 bits, so with 100,000 sentences lost and as many gained in a night, two or three links are false. They only close.
- `alike`, `rivals`, `margin` and `mostPerBand` still choose which file succeeds another. They no longer decide whether restrictions follow.
