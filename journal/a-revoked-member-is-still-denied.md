# A revoked member is still denied

A directory has ana in a group, and a share denies that group a file. Somebody revokes her membership in Picket, meaning to take access away. The server still refuses her the file, so promise 12 says that Picket must.

The connector made such a row walls-only again when it next listed the permissions: after 30 to 100 s in a domain of 45,000 users, and far later beside millions of documents. That was thought to leave out only
denies that were newer than the revocation. A test with no pass after the revocation showed more. A caller with the scope `lift`, such as the admin key, sheds a group's walls unless it asks to keep them, so the old denies opened too.

| option | what is wrong with it |
| --- | --- |
| List more often, or follow changes | Any delay is a leak, and a dead connector's is a day |
| A second set of groups, for denies alone | Twice the rows, and twice the groups in every search. Those rows can be revoked too |
| Have the gateway rewrite the removal | It doesn't know whose the row is without a read that a write can overtake |
| **The store leaves the row walls-only** | Connect was to add no rule to the stores |

Only the last was built. It is one condition, in `permissions/connected.go`: a membership of the source `connect` that anybody else removes stays, walls-only, and that source's. It is the state that the connector's next listing
would have made, so exports, catch-ups and lifts know it already. It applies from protocol 8.

The price: no person can end those walls, short of passing for a connector. A domain's mark, which a person revokes to hand the domain to another source, now counts only while it is a full membership.

The other direction, a member whom a person adds, has [its own entry](only-a-connector-fills-its-groups.md).
