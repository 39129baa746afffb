# Naming a source's principals

A share's descriptors name SIDs, and a search names a user. The two connectors run apart, and either may be late or dead.
So they meet only in names, which `ingest/connect/names.go` spells. The prefix `group:sid:` below has since become `group:connect-sid:`
([why](only-a-connector-fills-its-groups.md)), and [trusts](judging-logins-across-a-trust.md) have added three kinds of group.

| row | written by | says |
| --- | --- | --- |
| `group:sid:USER_SID member user:NAME` | directory | A user's own SID is a group of one. This is the only row that has the name |
| `group:sid:GROUP_SID member group:sid:SID` | directory | Nested and primary groups, and a SID's history |
| `group:sid:DOMAIN_SID member group:sid:USER_SID` | directory | The account is enabled, and all its groups in this domain are known |
| `group:sid:DOMAIN_SID:read member …` | directory | Any row with this name. A share only asks whether the name is known, to list what it can't explain |
| `group:connect:DIRECTORY member group:sid:DOMAIN_SID until T` | the loop | The directory's lease |
| `group:sid:S-1-1-0 member group:connect:DIRECTORY` | directory | Everyone: the enabled accounts of fresh directories |
| `group:connect:SHARE member group:sid:S-1-1-0 until T` | the loop | The share's lease |
| `folder:SHARE viewer` and `requires group:connect:SHARE` | share | So a reader needs both leases, and an enabled account |
| `requires` and `blocked group:connect:SHARE:any:HASH` | share | A descriptor's allows and denies. The group holds their SIDs |

- **A rename** changes one row, and no rule of any file. **Two groups of one name** have two SIDs. A name that is given to a new account gets that account's SID, and nothing of the old.
- **A disabled account** leaves its domain's group, and so fails the `requires` at the root, whatever names it.
- **A deny must not fail open.** A wall against a group that nobody fills keeps out nobody. So a deny of a domain's SID also requires that domain's group, and a deny of any SID
  that no directory can explain, such as the server's own `BUILTIN\Users`, closes the file.
- **One source, `connect`, owns all these rows** but the leases. An authoritative load frees a leaver only from the walls that its own source alone has set, so with a source for
  each connector, whoever left a denied group would stay out. A directory tells its rows by their domain. It removes them as `missing`, with `authoritative`, which leaves no pin.
- **A server's local groups** differ from the domain controller's of the same SID. A share calls them `group:connect:SHARE:local:SID`, which is empty until a person fills it.

Names in the share's rows were rejected: looking them up needs a second protocol (LSA), a rename would rewrite every file's rules, and between two passes a reused name
would have its predecessor's files.
