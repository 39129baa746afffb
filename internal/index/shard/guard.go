package shard

import "larkmoor.example/picket/internal/index/segment/segfile"

// guard is segfile.Guard. If the work meets damage, the scrubs hurry to find the file.
func (s *Shard) guard(work func()) error {
	err := segfile.Guard(func() error {
		work()
		return nil
	})
	if err != nil && s.hurryScrubs() {
		s.log.Error("reading a segment failed, so all files will be checked now", "cause", err)
	}
	return err
}
