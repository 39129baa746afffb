# The console

**Plain modules, no build.** The binary must build with Go alone, so the page is ES modules with JSDoc types. No framework
was tried. Escaping is not left to care: the policy has `trusted-types 'none'`, and the browser test checks that assigning
`innerHTML` throws.

**Status.** `picket status` waits up to a second, polling every 50 ms, for nodes to reach the revisions at its start. For a page
that polls, that would be 20 rounds a second to every node whenever anything is wrong. So the service judges each round by
the previous round's revisions. With 73 nodes on one machine under `picket bench` (10 permission and 5 document changes a
second), none of 40 samples showed a false problem, and two paused nodes were named. Gateways send running bucket counts and
the page takes differences, so no gateway keeps a window.

**Results that went keep only their id.** Greying out the old result would read better, but leaves revoked text on screen.

**Repeating is off by default**, since each search tells the audit trail that the user was shown those documents.

## What the tests found

- The confirmation acted on the dialog's `close` event, which is queued. Cancel, then a quick confirm, sent the change twice.
  It now acts on `submit`. (`TestConsole`)
- A gateway that had missed a change of the sign-in settings refused a good token as `unauthenticated`, which clients don't
  retry. It now fences before it refuses. (`TestStaffSignIn`)
- Seen by reading, and now in the same test: a provider that was down made a token of an unknown key `unauthenticated`
  instead of `unavailable`, and a token that was good under both the old and the new settings was called revoked.
- A mistake in my test: it turned sign-in off while the form still asked as another user, and expected "not set up". That
  request is refused as `permission_denied` before the fence. It now asks as the token's own user.

Dex is not on conda-forge, so the provider is zitadel/oidc's, driven through the authorization code flow.
