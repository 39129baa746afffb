# Scripts of the open bugs

Each open bug has a script in `faults/` that is expected to fail. A mended bug's script is deleted, since its test is in the ordinary suite.

| option | for | against |
| --- | --- | --- |
| Port each to a Go test that is expected to fail | One language | Nearly a hundred ports, each of which could miss what the script shows |
| Keep every script, mended ones too | They check the real programs | Over 300 clusters in each run of CI, and any that depends on timing could block it |
| **Keep the open ones, and fail CI only on those that depend on no timing** | A fix can't go unnoticed | A surprise in the others is only printed |

I sorted them by whether their text sleeps, pauses, kills or draws random numbers, which errs towards printing. Moving every import to the top,
for the linter, broke one script that chooses its binary first. The runner reported it as passing, and that is how I noticed.
