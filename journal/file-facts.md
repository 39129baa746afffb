# A file's name, date and link

**Problem.** `CLM-2026-009999/Wojcik-drying-bill.md` was found by neither its claim nor its name, and had nothing to filter by or open. But metadata is part of a load's digest. Simply adding it would have replaced
every file at the upgrade, and again at each touch, which ends citations and embeds everything again.

| option | why not |
| --- | --- |
| Put without the keys, then patch | Two versions of every new file |
| The importer tries digests with and without them | It can't know the old date of a file that was touched, once its cache is lost |
| The digest ignores these keys for all loads of files | Another program's change of `url` would silently do nothing |
| A hash of them in the record | A new rule and format in the store |
| **`Load.patched_keys`**, and a patch for each file that comes back unchanged | Chosen. The digest of what 0.3.1 loaded stays valid |

Content is sealed with its metadata, so a patch raises the version's number. Citations stay good, and nothing is embedded. On a share of 7,011 files, of which release 0.3.1 had loaded 5,007, on a busy machine:

| import | replaced | patched | seconds |
| --- | --: | --: | --: |
| before `finalize` | 0 | 0 | 10.1, with 2,004 messages and others added |
| the first after it | 0 | 7,011 | 6.4 |
| the next two | 0 | 0 | 0.8 |
| without a cache | 0 | 0 | 8.7 |

What it costs: the gateway reads the content of each unchanged file that is sent, to find that the patch changes nothing. A catch-up treats a patch as any later version, so it withdraws a file that was touched after the backup,
until the next import. That was left, since a person's patch may have taken something out. The reverse had to be mended: a patch in the restored cluster made its text seem the later, so that a catch-up left replaced text in service.
Running the tests with dates to the nanosecond, so that every rewritten file is patched, found that.

A review found the other half: a list of missing restrictions named a version's number, so a patch between listing and applying kept the replaced text in service. `text_since` can't tell, since
the first patch after a restore starts a new run. The line now has the digest.

With every file touched before every import, 50 of the 54 end-to-end tests near catch-ups pass, one is skipped, and none shows anything open. One names version 1 in a retraction, and one finds a touched file withdrawn. In the third,
a written cluster doesn't get back two releases of questions about touched files, whose walls stay. Telling an import's patch from a person's would end the last two, and needs a field in the record.

A value that was erased for its retracted text would have been patched in again each night, so for a file that is now no change.

## Searching the path

Plain words already find names and identifiers in metadata, with all the rules for withholding them. `Wojcik-drying-bill.md` is neither. Teaching the index a key `path` would have changed the postings of every feed
that has one, and the scores that gateways check. So the importer adds `path_words`, which spells the path as names and codes. The price is one more visible key, and that the imported folder's own name matches all its files.

The path is the id, which every result has always had, so it tells nothing new. It is not the path on disk. A file that is shared out of a private folder does tell that folder's name, as before.
