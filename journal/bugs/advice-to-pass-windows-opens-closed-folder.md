# `--windows` opened a folder that was closed on Samba's disk

A model found it.

**How it showed.** A Samba share with `ignore system acls` was read with `--windows`, as the reference advised. A folder with the mode 0700 had a file with 0644. Samba refused it, and Picket served it to everybody.

**Cause.** `--windows` dropped the folders' rules. That setting keeps Samba from writing Unix rights, but the kernel still checks those that there are.

**Fix.** The connector asks the server which system it runs. Folders count unless that answer rules Unix out. On such a share a file below a folder that only its descriptor closes is now closed more, and listed: no call tells the two kinds of folder apart.

**Test.** `SambasDiskHasItsSay`, in `e2e/connect/samba_test.go`.
