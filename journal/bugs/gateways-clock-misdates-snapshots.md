# A gateway's wrong clock stopped an archive's snapshots, or had its history pruned early

**Found** by an independent check of the operator's tools, run by a model. A snapshot that was dated ahead was the last until that time came. One that was dated far behind let all earlier ones be pruned.

**Cause.** The gateway's clock alone dated a snapshot.

**Fix.** That of [the archive's gap](fast-clock-hides-the-archives-gap.md).

**Test.** That bug's test, and the finder's two scripts, which pass.
