package keys

// SynonymsKey, in the permission store, holds a picket.v1.SynonymList.
var SynonymsKey = Control.Key("synonyms 1")
