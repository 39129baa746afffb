# A gateway that the old disks didn't list was no witness

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** Every other node went back to before it was added, and served what it had revoked.
- **Cause:** Its polls were refused unread.
- **Fix:** The poll of a node that has the cluster's certificate, and is not listed, is judged and then refused.
- **Test:** `TestThePollOfANodeThatIsUnheardOfIsReadAndNotAnswered`.

While that gateway is down, nothing that runs knows of it, so no rule can wait for it.
