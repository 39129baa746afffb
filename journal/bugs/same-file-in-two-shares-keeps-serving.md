# The same file in two shares kept serving

A model found it.

**How it showed.** One share was a folder of another. A file was retracted, purged or walled under one id, and stayed served under the other.

**Cause.** Only a file that arrived was compared with other shares, and nothing in another share was a cause for an import.

**Fix.** A pass looks for other shares' documents with its files' identities, and imports when their restrictions change. They then count as links do. A wrong guess: that the put would bring the retractions. An unchanged file takes nothing again over a stored link, and the later of two twins has one, so the import retracts it itself. The look lists the other shares' documents, so a running connector that finds none gives it a twentieth of its time.

**Test.** `AFileInTwoSharesHasTheRestrictionsOfBoth`, in `e2e/connect/moves_test.go`.
