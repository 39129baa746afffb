# late-catch-up-leaves-deleted-row-served-for-good

**Found by** a model.

**How it showed.** Tuesday's export was synced after a restore, and before the catch-up. A row that the old cluster had withdrawn on Wednesday stayed in service, on no roster.

**Cause.** The catch-up took any put here for the later one, and replaced the roster's page.

**Fix.** Pages are joined. A version that was put here is withdrawn if the old cluster has outdated it: by `source_version`, by its feed's dates, or by having replaced or dropped that very text. An export that the old cluster has had counts as of then.

**Test.** `TestALateCatchUpWithdrawsWhatTheOldClusterHasOutdated`.
