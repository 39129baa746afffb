package history

// The record has no writes of synonyms. Instead the load makes up words whose beginnings say what must hold of them when
// they are searched for.
const (
	// AddedWord and AddedPhrase begin words whose rules have been acknowledged. They find WordFound and PhraseFound.
	AddedWord   = "addedword"
	AddedPhrase = "addedphrase"
	WordFound   = "clause"
	PhraseFound = "clause 2"
	// RemovedWord begins one whose rule's removal has been acknowledged, so it finds nothing.
	RemovedWord = "removedword"
)
