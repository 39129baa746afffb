# Judging logins across a trust

The directory gave an account all its groups and its SID history, wherever the file lay. A server's login has less.

- Domain-local groups are added by the server's own domain, and cross no trust (MS-KILE 3.3.5.7.3, MS-PAC 4.1.2.1).
- A trust may filter SID history (MS-PAC 4.1.2.2).
- An earlier SID doesn't bring the groups that its own domain has it in. Picket's did, and even made the account an enabled one of that domain.
- A server takes no login from a domain that its own doesn't trust, so Everyone was too wide as well.

The share knows the server's domain and no group's scope. The directory knows the reverse. Again they meet only in names.

| option | what is wrong with it |
| --- | --- |
| Take the server's domain from the NTLM challenge | That gives names and no SID. The security authority's primary domain is a SID, for three more exchanges in each walk |
| Close every allow of another domain's SID | No share would serve two domains |
| Put a domain-local group's members under another name | People's walls and revocations would miss after a change of scope |
| **A second group, `abroad:SID`, for whatever crosses a trust** | Twice the groups in each search |

The last was built, and only a domain that another trusts pays for it. History grants through `history:DOMAIN:SID`, which only that domain's shares name, and is a walls-only member of the earlier SID, so denies hold.
Each share's top requires the server's domain or `trusted:DOMAIN`, which that domain's directory fills from its outbound trusts that have no selective authentication.
That membership first had no end, so a trust outlasted its directory's lease while the other domain's stayed fresh. Each renewal now gives both the same end.
Putting the trusted domains in the lease itself would have kept their accounts in Everyone while their own directory lagged.

What closes more: domains that trust each other only through a third, SID history that a trust does let through, and a server whose own domain isn't connected. All are listed.

The server's domain was read from Samba. So was a trust's record, written to its database by hand. SID history was tested only with scripted entries, and nothing here has met two real domains.
