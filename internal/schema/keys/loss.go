package keys

import (
	"encoding/binary"
	"fmt"
	"time"
)

// Control records about acknowledged writes that a store has lost.
var (
	// LossKey, in either store, refuses all reads until picket release deletes it.
	// Its value says when and how the store was found to have gone back.
	LossKey = Control.Key("loss")
	// UncheckedLossKey, in the version store, exists while the index has yet to be compared with the store that went
	// back. Until then no content is erased or stored again. It holds, as a uvarint, the revision that found the loss.
	UncheckedLossKey = Control.Key("unchecked-loss")
	// GapsPrefix, in either store, begins the keys of the Gaps that have been released.
	GapsPrefix = Control.Key("gap/")
	// VersionsUsedKey, in the version store, holds a uvarint. Any document may once have
	// had any version number up to it, so every put gets a higher one.
	VersionsUsedKey = Control.Key("versions-used")
)

// ToRepeat names all that closes access or keeps text, and that only the operator can repeat after a loss.
const ToRepeat = "revocations and retractions, and any walls, levels, suspensions, expiries, purges, legal holds, " +
	"imports and SCIM provisioning"

// RecoveredID is on hold with the kept versions that outlived a loss, and whose documents nobody can tell.
const RecoveredID = "picket-recovered"

// LossValue is the value of LossKey. The revision makes each new, so that a release can't lift a later hold than it read.
func LossValue(now time.Time, revision uint64, evidence string) []byte {
	return fmt.Appendf(nil, "found at %s, revision %d: %s", now.Format(time.RFC3339), revision, evidence)
}

// LossRevision returns the revision in a LossValue, or 0.
func LossRevision(value []byte) (revision uint64) {
	var when string
	_, _ = fmt.Sscanf(string(value), "found at %s revision %d:", &when, &revision)
	return revision
}

// A Gap is the time in which a store's lost writes were made, in microseconds since 1970.
type Gap struct{ From, To int64 }

// Key returns the key that records the gap. It has no value.
func (g Gap) Key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(Under(GapsPrefix, ""), uint64(g.From)), uint64(g.To))
}

// ParseGap undoes Gap.Key.
func ParseGap(key []byte) Gap {
	times := key[len(GapsPrefix):]
	return Gap{From: int64(binary.BigEndian.Uint64(times)), To: int64(binary.BigEndian.Uint64(times[8:]))}
}

func (g Gap) String() string {
	format := func(micros int64) string { return time.UnixMicro(micros).UTC().Format(time.RFC3339) }
	return fmt.Sprintf("between %s and %s", format(g.From), format(g.To))
}

// jumpMargin is for a clock that is wrong.
const jumpMargin = 1_000_000_000

// JumpPast returns a number beyond any that a counter can have reached in a history that is lost, given its last known
// value. The lost history may have jumped from the same value, so adding is not enough. The time is: no counter takes a
// step a microsecond. A clock that is behind the counter is wrong, and then only makes one jump differ from another.
func JumpPast(known uint64, now time.Time) uint64 {
	micros := uint64(max(0, now.UnixMicro()))
	if micros > known {
		return micros
	}
	return known + jumpMargin + micros%(100*jumpMargin)
}

// JumpPastAsProtocol3 is JumpPast for the log entries of release 0.1.2 and earlier.
func JumpPastAsProtocol3(known uint64, now time.Time) uint64 {
	return max(known+jumpMargin, uint64(max(0, now.UnixMilli())))
}
