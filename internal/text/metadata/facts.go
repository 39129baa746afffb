package metadata

// PathWords is the key of the list by which plain words find a file's name and folders.
const PathWords = "path_words"

// FactKeys are the keys of a file's facts: the metadata that an import gives it, and that its bytes don't.
// Their order is a stored format.
var FactKeys = []string{"modified", "name", "path", PathWords, "type", "url"}
