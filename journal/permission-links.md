# Links between ids in the permission store

The rule: whatever closes an old id reaches every present place of its file, user or group, and no other. Only an exact link may grant.

## Reused ids

When an id is used again, the links into it are made to lead where its own did. That needs the links by their end. An index would need a migration,
and another after each restore, so the write scans the links' keys instead, once, and only if it reuses a linked id.

An id that is refilled in the same import has no links of its own. Three ways were weighed:

| way | what goes wrong |
| --- | --- |
| Add the new id to the earlier ids' links | A wall on the first name also closes the file that took its place. This remains for callers that give no version |
| Move those links | An import sends each copy twice. In a rotation or a swap the second moves them on again, and the wall misses |
| Move them to a stand-in for the id and the version that left | Chosen. A repeat finds the stand-in, and moves nothing |

## Parents

Carrying a feed's parent as that feed's loses it at the next sync. Carrying it as a person's stops the feed from ever moving or revoking it.
So it is a person's, with a key that names the feed. The first version read the feeds from the pin's agreements, and the twin showed that a feed
which drops a renamed row then seems to agree.

Giving a guessed new id only the folder's walls was the first plan. But a folder also closes by lacking grants, so a file that a person had filed away
would have come back to its open share on being renamed and edited. It lies in no folder instead.

A document that takes in another's text is harder. Withholding it always hides a confidential file from its own readers when a public leaflet is pasted in.
Never doing so serves quarantined text. It is withheld if the old id's folder kept out some reader of its own directory, and also keeps out one of the host's.

A feed's move of an old id grants nothing even over an exact link, since the manual says that what is opened there isn't forwarded.

## What the first twins missed

Their feed never loaded with `keep_pins`, as every import does. They had one file, so no merge and no host with a placement, and they
deleted nothing. They also accepted "in no folder" for ever after a guess. Each of these is now in a history or an assertion.

| question | chosen | also considered |
| --- | --- | --- |
| May a load with `keep_pins` take a carried parent back? | Yes, as it could move the old id. The moves that a person had held back are carried too | Handing back alone: the twin showed an importing feed escaping a person's placement |
| An exact link to an id that another source has placed | It is carried only if rows had the file in that folder before, which the store notes. Otherwise it is withheld | Always withholding needs an operator for each rename of a file that a person moved. Always carrying grants |
| A placed host takes in filed-away text | It is withheld when the link first comes, and only the old id's feed may put it back | Withholding on each copy undoes the feed's row, which comes between an import's two copies |
| An unrelated file takes a deleted one's id | The links into it end in a departure that leads nowhere | Weakening them hides the new file. Deleting them made their starts look unused, and the twin found a wall on the wrong file |
| An export ends in a new row, and lacks its last one | It stays in doubt | Trusting it: a cut just after an inserted row looks the same |

## Listing guesses

What a guess closes is listed, but `picket lift --all` leaves it: an operator who clears the kept walls of a reorganisation would otherwise lift an
ethical wall from a file that was renamed and edited.

## Old entries

Visiting each place once is not quite what 0.1.2 did: a person's walls-only parent that is applied twice gains a source. So old entries visit each twice.

## Spellings

Spellings are linked both ways, apart from the links of renames, which a catch-up needs to be free of circles. The store reads SCIM's records to find
a user's or group's names, so those that earlier releases stored need no migration. A catch-up copies neither the kinds of links nor spellings:
its links count as guessed, and a spelling is linked again when a rule or the directory next names it.

## Who may undo a closing under another name

| question | chosen | also considered |
| --- | --- | --- |
| Whose is a feed's suspension under the user's other names? | The source `other-names`, with a key for each feed and name that causes it | A person's: the feed can't end it. The feed's: each sync lists it as missing, and a row for the other name ends it |
| Two sources have suspended a user with several names, and one resumes | It gives up its claim, and the last to do so resumes all the names | Holding both back, as for a single name, resumes some names and not others |
| A wall on a group's present name | Each earlier name is nested in the next, for walls only | Copying the wall backwards: removing it would leave the copies, and everybody walled |
| A group is created with a deleted one's name | Its members go under a name made from its id, which is nested as a renamed group's first name is | Holding each membership back lists every member, and each later one. Refusing the name stops a directory that recreates a group to repair it |
