# A tab that showed the sign-in form was still signed in

- **Found by** a check of the console in a browser, which a model ran.
- **It showed** after a reload during an outage. The next reload gave the last results with no key typed.
- **Cause.** Any failure of `WhoAmI` led to the form, and only a 401 forgot the key.
- **Fix.** The tab says that it is still signed in, offers to sign out, and asks again each second. Signing out instead would have lost its list of changes to undo.
- **Test.** `TestTheConsoleSaysOnlyWhatIsTrue`, "a reload in an outage".
- **Cost.** None.
