package keys

// SynonymsKey holds a picket.v1.SynonymList in the permission store.
var SynonymsKey = Control.Key("synonyms 1")
