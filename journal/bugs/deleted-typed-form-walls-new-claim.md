# A deleted claim's typed form walls a new claim

Open. Work on files of one name, which a model did, found it. A claim that comes as a walled one goes takes its wall, if both have `forms/form.md`.
The cause is `score` in `tree/moves.go`, which takes any ending of two names as telling, however many folders have it. The import lists the guess. No fix was tried.
