# Erasing a value from a chunk's own metadata

**The problem.** A retracted sentence that another chunk's metadata repeated was withheld, but stayed on the index nodes' disks until the next version. Only the label had a seal for what was to remain.

| option | verdict |
| --- | --- |
| Write a new version, as a patch does | A retraction would change the version number, and stage the whole content again |
| Cut the pair out, and send new seals | The seal of the vectors covers every chunk's length. A replica that blanks a chunk before it erases a value there has other lengths than one that does it after, so no one seal is right |
| **Overwrite the value where it lies, and send the chunk's new seal** | Chosen. The others were rejected on paper |

The value becomes a list of empty items. Every release reads a chunk's metadata without lists, so content needs no new format, and only `LabelErasure` gains a field: about 14 bytes of the record for each chunk that it lists.
The value's length and its key stay on disk, as a blank chunk's length does.

A seal must never be sent for a chunk that the gateway finds blank. It would be zeros, and a replica that still had the text would take the chunk for blank, and keep it for good.

What earlier releases left is erased once protocol 8 is in force, by one pass over the documents that have withheld values. With real binaries, a sentence that 0.3.1 had left on two replicas was gone from both 20 s after `finalize`.
A restore seals content anew, and now leaves such values out.
