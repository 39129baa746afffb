# A deactivated user reads under a decomposed name

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a feed granted a document to a deactivated "renée", and spelt the accent as a combining mark.
- **Cause.** A rule links only another case of a name. Other Unicode forms are linked when the directory next creates, renames, deactivates or reactivates the user.
- **Open.** No fix was tried in that follow-up. The script `deactivated-user-reads-under-decomposed-name` shows it.
