package replica

import "errors"

// Tables lists the tables of the log and the state, as paths under the replica's
// directory. Any goroutine may call it, until Close.
func (r *Replica) Tables() ([]string, error) {
	ofLog, logErr := r.log.Tables()
	ofState, stateErr := r.state.Load().Tables()
	return append(ofLog, ofState...), errors.Join(logErr, stateErr)
}

// FlushLog begins to move the log's records into tables, after which no closed write-ahead log is needed.
// Any goroutine may call it, until Close.
func (r *Replica) FlushLog() error { return r.log.BeginFlush() }
