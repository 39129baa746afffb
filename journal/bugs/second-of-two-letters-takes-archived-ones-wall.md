# second-of-two-letters-takes-archived-ones-wall

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** a check of a related fix, which a model ran.
- **It shows** in its script. If only two letters are made from a form, one takes the wall of the other when that moves to a folder that is imported later.
- **Cause.** Two letters don't show what is the form's, so each passes for a copy of the other.
- **Why likeness could not mend it.** It is what [that work](../alike-files.md) left.
