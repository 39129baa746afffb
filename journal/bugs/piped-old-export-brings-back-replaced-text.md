# piped-old-export-brings-back-replaced-text

**Found by** a model.

**How it showed.** Last night's export was piped into `sync` after tonight's. Replaced text and a deleted row were served again, with exit 0.

**Cause.** Exports of documents were judged by date alone, and a pipe is dated now.

**Fix.** Each source remembers a hash of the rows of its exports for 30 days. At [the gate](../one-gate-for-feeds.md), a repeat withdraws as of today, and brings text only as of its earlier date. What it holds back is listed, with exit 1.

**Test.** `TestACopyOfAnOldExportWithdrawsAndBringsNothingBack`, and the twin `TestLateAndRepeatedLoadsServeTheLastWord`.
