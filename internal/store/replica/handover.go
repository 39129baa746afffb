package replica

// HandOver asks the voter with that index to take the lead, if this replica has it. Raft first brings that voter up to
// date, and takes no writes meanwhile. It gives up after leaseTicks, and this replica then leads on.
func (r *Replica) HandOver(to int) {
	if p := r.peer(raftID(to)); p != nil && r.leading != 0 && r.node != nil && !r.stopAsked && r.alive(p) {
		r.node.TransferLeader(raftID(to))
	}
}
