package larkmoor

// openDepartments is how many departments Config.Library opens to every employee. They hold a sixth of the corpus.
const openDepartments = 17

// libraryRelationships nest the top of the organisation chart in those departments' groups.
func libraryRelationships() (nestings []Relationship) {
	for department := range uint32(openDepartments) {
		nestings = append(nestings, Relationship{Member, firstDepartment + department, firstUnit})
	}
	return nestings
}

func (w *World) openLibrary() {
	for _, r := range libraryRelationships() {
		w.MemberOf[r.Subject] = append(w.MemberOf[r.Subject], Principal(r.Object))
	}
}

// LibraryChanges opens or closes the library, as Config.Library says. The two forms of a corpus differ in nothing else,
// so one load serves both.
func (w *World) LibraryChanges() (out Changes) {
	for _, r := range libraryRelationships() {
		out = append(out, r.Change(w.Library))
	}
	return out
}
