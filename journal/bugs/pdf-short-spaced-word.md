# A PDF's short spaced word is served letter by letter

Open. It is what [the joining of spaced letters](pdf-spaced-letters.md) leaves, as measured on real manuals by a model. "N O T" is drawn just as
three options' labels are, and joining those would change what a file says.
