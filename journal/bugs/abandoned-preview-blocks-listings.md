# abandoned-preview-blocks-listings

**Found by** the stress run, which a model ran.

**How it showed.** A preview of 100,000 users below 100,000 nested groups ran on after its caller had gone, and every listing at that gateway waited for it.

**Cause.** Previews and `who-can` listed each user's groups, which is the product of users and depth, and looked at no context.

**Fix.** Both go down from the principals that rules name (`mirror/members.go`), with a cache of 64 MiB. One rule takes at most three passes over the memberships. The walks end with the context, and a question that needs over 2³⁰ steps is refused. A budget alone was rejected: it would refuse `who-can` for groups that the API allows.

**Test.** `TestQuestionsAboutDeepGroupsNeedNoProductOfUsersAndDepth`, `TestAQuestionEndsWithItsCallerOrItsBudget`, and the twin in `freeze_test.go`.

**Cost.** In single runs of `BenchmarkQuestions` on a busy machine, `who-can` went from 0.07 s to 0.4 s, and the preview from 11 s to 14 s.
