# late-scim-request-undoes-refused-removal

- **Found by** an independent check, which a model ran.
- **How it showed.** An addition and an activation that had lain in a paused gateway landed after later requests had said that those users were out. Both of those had been refused for a name that was taken.
- **Cause.** What is kept of a refused request wrote nothing if the user was out already, so the store knew of no closing.
- **Fix.** The rule: a request is late if something that it would open has been closed since it arrived, and a request writes whatever it says is closed, even if nothing changes. So a deactivation is always written. A whole list, refused or not, and a group's deletion first close the group's list key, which holds nothing, and which every addition opens.
- **Test.** `TestALateAdditionYieldsToClosingsAndToNothingElse`, `TestALateActivationYieldsToARefusedRequestThatRepeatsTheDeactivation`.
- **Cost.** One more write for such a refused request.
