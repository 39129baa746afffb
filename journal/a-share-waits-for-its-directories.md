# A share waits for its directories

[The checks of 0.4.0](checks-of-0.4.0.md) found a user who left a group while the directory's connector was dead. A file was then opened to that group, and she was served it until the lease ended.
Each source was obeyed as last read, but she never could open the file. Promise 12 doesn't allow that: when the file was last read, she could not have opened it. This is Zanzibar's new enemy.

**The rule: a share opens nothing until each directory that it relies on has ended a pass that began after it read that thing.** A pass already had one step before all that opens, its second walk.
The wait comes just before that walk, and further walks go on closing during it. So a new reader passes the file's rules as they were both before and after her groups were read.

| option | for | against |
| --- | --- | --- |
| Compare the start of the directory's pass with the time of the walk | No write | Two machines' clocks |
| Wait to see two more notes of the directory's | No clock | Two passes, where one will do |
| **The share writes a random word, and the directory repeats those that it saw before its pass** | No clock. The directory read the notes anyway, and `status` can tell who waits | Two small writes for each pass that opens something |
| End the pass, and open in a later one | Two commands with `--once` could take turns | A busy share always has something newer, and an import takes the whole copy. Each file would need its own record |
| A gate on what is new, which the directory's next pass opens | The share never waits | An edited file would be closed to its old readers meanwhile |

Only the third was built. An opening waits for the directory's pass that is under way, its pause, and one more. That was not timed at scale. A pass that finds nothing new doesn't wait.

It has costs. A share's `--once` needs the directory's connector to run beside it. A pass that waits renews no lease, since an edited file still has its old text, nor does it empty a purged file in the copy.
The directories are those of the server's domain and of the domains that it trusts, so a dead connector of a trusted domain holds the share up until it returns or is retired.

## Its review

On real Samba with the default intervals, six new files were served after 5.4 to 8.8 s. With the directory's connector dead, a deny, a deletion and a move each closed within 5.1 s, and a wall followed the move afterwards.

The wait hid the failures of the walks beside it. After a refused login the connector closed nothing more, and went on blaming the directory. A failed walk now ends the wait.
And `status` named a directory that had long answered, if the share's connector had died waiting. It now reads the answers.

## The other order

This [has since been mended](a-joiner-waits-for-the-shares.md).
A file is closed to a group while the share's connector is away, and somebody then joins the group. She was served it until the share is read or its lease ends.
The mirror of this rule would mend it: a directory adds no member until each share has been walked again. Then one dead share would keep every new colleague out of all the others, and each side would have to answer while it waits. It was not built.

## Samba's Unix list

The same checks found that Samba folds a group's deny into the Unix entry of each allowed user who is in the group when the rules are set. She leaves, and Samba still refuses her.
A script set the same rules again: the descriptor has the same bytes, the directory is the same, and Samba lets her in. So what the connector reads can't tell the two apart.

It [now closes both](bugs/samba-keeps-deny-of-group-that-was-left.md), by keeping out each user who is allowed by name wherever any group is denied. That closes an ordinary file to the very people whom it names, for a past that it can't see. Samba's `acl_xattr:ignore system acls = yes` removes the second list instead.
