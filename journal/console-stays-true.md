# A console that shows nothing stale

## The problem

The release's console had six faults of one kind: "Allowed" after a revocation elsewhere, a green cluster for 16 s behind a paused
gateway, the last user's results under a new name, and so on. Each panel had its own counter of requests, and kept its answer until
another came.

## Choices

**One rule, in `live.js`.** A new question takes the old answer down at once. An answer is repeated while the tab is in view, and is
taken down if its repeat fails or takes 3 s, or if it falls due in a hidden tab.

**How often.** Each repeat of a search is a real search with a trail entry. Every 5 s, 45,000 open tabs would make 9,000 a second, three
times the peak; each minute they make 750 at the very worst. Explanations are for a few auditors, and repeat each second. That left a
revoked passage beside "Denied" for up to a minute, which an independent check saw; a changed verdict now repeats the search.

**Focus.** Replacing a panel dropped the focus on each repeat. Skipping equal answers doesn't work, since each has a new snapshot.
`fill` now changes only the nodes that differ, in 12 lines, which was less than a framework's build step.

**Sign-in** is the authorization code flow with PKCE, in the browser. Exchanging the code at the gateway would have kept the page's
policy at `connect-src 'self'`, but gives anyone a way to make the gateway call the provider, and Entra refuses a single-page
application's code without a browser's `Origin`. So one page, which shows no document, may call out. It is tested against zitadel's
provider only.

## A second look, in a browser

Nine more faults were found by using the page. They came to five rules.

**Show all that the answer says.** The page dropped `lost` from a list of changes, and never asked for `still_allowed`. The audit's files
are now compared with the commands' `--csv`, cell by cell, in a test. Their subject and time are in the file's name: a title row would have
made them differ from the commands', and would break whatever parses them.

**What is shown belongs to one user and one credential.** Changing the user clears the filters too, though that costs somebody who
only corrects a typo their filters. Keeping the typed ones was considered, but their fields are suggested from the first user's results.
Every reload now clears the screen first, and ends the old page's calls: a late 401 could otherwise sign the next session out.

**Slow is not dead.** A call had 15 s. A longer limit for audits alone would have left a dead gateway unnoticed for as long. Now a waiting call
probes the gateway every 5 s, and gives up when a probe has had no answer for 10 s. A dead gateway still shows after 15 s. The cost: one connection
that is silently lost, to a gateway that answers others, is waited on for five minutes.

**A double click is one press.** Removing a filter by its value and not its position would not have helped, since the second click lands on the
next chip. It could as well have landed on the review page's **Confirm**. One listener drops every second click on a button.

**Signing out.** `prompt=login` on every sign-in would end single sign-on, and the provider's logout would sign the person out of every other application,
and needs another registered URL. So a mark in `localStorage`, which holds nothing else, adds the prompt until somebody has signed in.

**The test that failed now and then** with `ERR_ABORTED` was "a reload in an outage", but the cause was in the test before it. That signed out at a paused
gateway, and returned with the page's reload still pending, which raced with the next `visit`. Repeated as it stood, it failed 0 of 60 times, since
making the next link hides the race on an idle machine. With the link made beforehand, and a random wait of up to 30 ms, 33 of 60 failed. It now waits for the sign-in form.

Two steps of `TestConsoleInDailyUse` changed with the page. The test of a paused gateway waits for the explanation to be taken down before it changes
the user, since that now clears it. And the row of "Who was shown what?" is expected in the command's order of columns.
