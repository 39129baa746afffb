# Asking the controller for logins

The directory inferred each login from `member` and `memberOf`. Three bugs were inferences that Samba doesn't make, and one was [a group above a hidden one](bugs/deny-of-nested-hidden-group-is-lost.md), which no listing shows.
An account's `tokenGroups` is the controller's own word. But it comes only with a search of that one entry.

On Samba, on three busy cores, such a search took about 1.5 ms. A domain of 4,500 accounts, half of them in a hidden group and half in none, was read in 1.7 to 4.7 s by release 0.4.0, and in 7.6 to 11.5 s with 4,000 of them.

| option | what is wrong with it |
| --- | --- |
| Ask for every account, in every reading | About 70 s more for 45,000 accounts, where a lost membership must bite within 60 |
| Ask for a few in each reading, in turn | A restart forgets what was learnt, and takes those walls down |
| Link the hidden group to all that its members' logins share | With one member that is all her groups. When a second joins, the group leaves those, and keeps their walls |
| **Ask for the accounts in doubt, and link each to what the listing missed** | |

In doubt are the accounts that reach a hidden group, and those that show no `memberOf`, which may itself be hidden. Of each kind 2,000 are asked, in the order of a hash.
Any further member of a hidden group gets the walls of all that the asked members share, which is no fewer than its own. The other kind is asked further only if one of the 2,000 has shown something.
So a reading takes at most about 6 s more, unless `memberOf` is hidden from the account throughout. A domain of 45,000 was not timed again.

What only a login shows brings walls and no grant, as a hidden group did before. So the answer can't open anything.
It doesn't settle SID history or Authenticated Users, which a login gets later, if at all. Those go by the kind of controller, and by closing.
