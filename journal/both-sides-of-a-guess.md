# Both sides of a guess

This describes the importer of 0.2.0. [Four exact rules](traces.md) have replaced its guesses.

Most late bugs were in guesses about which text is which. Each rule that closed a leak was then given to a check, run by a model that hadn't written it.
Most of those checks found an honest night that the rule had closed.

| the rule | what it closed by mistake | what was kept |
| --- | --- | --- |
| A figure's changed decimals may be a footnote's mark | [A corrected rate](bugs/corrected-rate-is-held-back.md) | Only where decimals are unlikely |
| A stale file gives text no new readers | [A draft that is published with `mv`](bugs/draft-moved-over-old-edition-is-hidden.md) | Only for text that was cut out of that file |
| A scan's name finds its conversion | [Every claim's `IMG_0001`](bugs/deleted-claim-walls-later-claims-namesakes.md) | Only rare names |
| A shared sentence chains a feed's moves | [Every id after a shift](bugs/new-footer-after-shift-chains-every-id.md) | Not after a finished shift |
| Another host's file may have moved | [A folder made from a template](bugs/template-on-other-host-walls-whole-folder.md) | Not if this host has it too |
| An earlier release's mark may be of any cell | [All new text of that document](doubt-about-earlier-marks.md) | All of it, since each narrower rule leaked. It ends once |

Where both sides can't hold, a leak counts as worse than a hidden file, unless the hidden file comes of plain use and the leak of a rare coincidence.
The other side is then an open bug, with its script.

**A wrong guess.** I expected the seeded twins to catch these. They didn't, since their files share nothing by accident, and real files share footers,
templates, forms and cameras' names. Several twins also leave out the histories in which the text can't tell.

## The last fixes

Sparing an innocent file leaked as reliably as closing a leak hid one.

| the rule | what an independent check found | what was kept |
| --- | --- | --- |
| A record that stays at its id takes nothing | [Retracted records were served](bugs/short-shift-past-numbered-places-serves-retracted-record.md), in two checks running | Only for walls, so retractions spread again |
| A form that is filled in anew is another letter | [Drafts with new figures shed their walls](alike-files.md) | Only with evidence of another party. One leak that 0.1.2 lacks is left |
| An abbreviation ends no sentence | [A retracted statement returned](bugs/retracted-promise-of-cover-passes-for-stub.md) | Only for a few unfinished phrases |
| ", flat 2" is part of an address | [An expired policy was served](bugs/note-after-word-building-sheds-expiry.md) | Nothing |
| An old edition is closed whatever its date | [Plain copies were hidden](bugs/copy-of-live-sibling-is-hidden.md) | Only for old dates |
| A folder's revocations become walls | [One grant stalled the store](revocations-of-folders.md) | Nothing; the move is withheld instead |

The checks never ran dry. Text and names alone can't say where a file came from, so each rule only moves the line. What would end this kind of bug
is an identity that the source supplies, as a local disk's inodes now do for folders and scans.
