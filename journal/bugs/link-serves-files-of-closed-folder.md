# A link served the files of a closed folder

A model found it.

**How it showed.** Samba refused a user a symbolic link into a closed folder. Picket served her its target under the link's path.

**Cause.** Samba shows a link as its target, and yet checks the folders above the target. The walk joined the target's descriptor with the link's folders.

**Fix.** A file id under several paths gets the gates of all, and people's restrictions of all. Hidden folders and unread kinds are walked for this alone. The first form failed to know the share's top, so that one link to it from a private folder closed everything.

**Test.** `ALinkOpensNothing`, in `e2e/connect/moves_test.go`. `TestAFileUnderSeveralPathsHasTheGatesOfAll`.
