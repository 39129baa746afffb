# A joiner waits for the shares

[A share waits for its directories](a-share-waits-for-its-directories.md). The other order was open: a file is closed to a group while no connector reads the share, somebody joins the group, and is served what she never could open.

**The rule: a change in a directory opens nothing in a share until that has ended a walk that began after the change was read.** Joining, leaving a denied group, nesting and being enabled all count. A rename doesn't.

| option | what is wrong with it |
| --- | --- |
| Wait until every share has answered | One dead share keeps every new colleague out of all else |
| Always write a keep-out with the membership | Each change of groups takes a person's whole share away for one walk, though all is well |
| Wait inside the pass | Closings and answers stop for that minute, or need a second loop |
| A standing wall on each share, whose members come and go | The share can't list a group's members, and every search pays for a wall |
| **Ask in one pass, and open in a later one. After a minute, wall the joiner off from the shares that haven't answered** | |

The question is a random word in the directory's note, as the share's is. A pass that asks still ends, renews its lease and answers the shares, so neither side blocks the other.
Only rows that were wanted when it asked, and in every pass since, are opened by the answer. A share whose last pass had `--once` isn't waited for, nor is one that has been silent since the last wait.

A keep-out is a `blocked` gate, by its name, on whatever requires the share's lease. So only a connector removes it, it goes along with a file that somebody moves, and a share of release 0.4.0 takes it down too.
The share removes those that it saw before a walk began. A keep-out's group therefore never gains a member: the directory writes a new one in its place.

The plan was to keep out everybody whose groups change. With a share that is read hourly, leaving a mailing group would have cost a person the share for an hour.
The directory lists the permissions before it writes a keep-out, and so knows the gates. A join counts only if a `requires` of that share leads to the group, and a leaving only if a `blocked` does.

It costs a joiner the share's pause and walk, and one more pause of the directory: about 10 to 15 s by the defaults. A walk of over a minute makes every joiner's change a keep-out until it ends.
A share's walk makes two small reads more. With an unread share, each pass of the directory that opens something lists the cluster's permissions.
