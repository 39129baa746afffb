# Who ends a feed's suspension of a user with several names?

A feed's row on one name is a *claim*. It holds under the user's other names, and each of those is indexed both ways, so that it ends
under all of them. Ending it only where the name still led left it under former names, to come back with a rename.

| question | chosen | also considered |
| --- | --- | --- |
| The feed says `false` under another name | It ends the claim if its row is missing, and the load is not in doubt | The latest word wins: a file with `kim,true` and `Kim,false` would open on its second night, when only the latter is sent |
| The feed moves its row to another name | The claims are merged | Ending the old one: a missing row would resume an old name that a person had let back in |
| The row is missing, and another source has the name | The claim stays, and is listed | Dropping it, as for a user outside the directory: the directory suspends every old name, and undoes that on a rename back |
| A newcomer takes the name | Claims don't pass between names that no longer lead to one user. The feed ends the old one by `false` under the present name | Moving the claim to a made-up name needs links that a catch-up would have to understand |

I first kept the new rules to users who have other names. The twin showed that after a rename back nothing says so, and the directory
and the feed then held each other's resumptions back. So they hold for every user of the directory.

A load sends its resumptions last, so that the store has heard which rows are missing.
