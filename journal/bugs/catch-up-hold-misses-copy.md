# catch-up-hold-misses-copy

**Found by** the check of recovery, which a model ran.

**How it showed.** A copy of a held file that catch-up had withdrawn was never held.

**Cause and fix.** Not traced. The script passes since the importer names every giver of a file's text, and the store passes on their holds.
Catch-up was not changed for it, and it has no test of its own.
