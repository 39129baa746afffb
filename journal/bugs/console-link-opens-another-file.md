# A result's link in the console opened another file

**Found by** a model, with a script on release 0.4.0.

**How it showed.** When an open search refreshed and its results shifted, each link showed the right address and led to the file that had been in that place, even a revoked one.

**Cause.** A redraw kept any element with the same tag and class, and copied only its text, title and handler.

**Fix.** An element is kept only if it has the attributes of the wanted one. Copying the address too would have left the next new attribute to be forgotten.

**Test.** "links after the results have shifted" in `TestTheConsoleSaysOnlyWhatIsTrue`, in a real browser.
