# Both sides of a guess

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
