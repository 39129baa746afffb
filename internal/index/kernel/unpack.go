package kernel

// A packed word is a head, and a tail if the head is long. It stands for one byte below 96, or for two that are not.

// FirstLongHead is the least head that has a tail.
const FirstLongHead = 128

// Shorts has the first and the second byte that each head below FirstLongHead stands for. A second byte of 0 is none.
type Shorts struct{ First, Second [FirstLongHead]byte }

// The tails from these on have each a meaning of its own, which Longs gives.
const loneTail, plainTail = 64, 96

// Longs has the bytes that each long head stands for with each tail, the first below the second. Stored rows depend on it.
var Longs = func() (longs [256 - FirstLongHead][256]uint16) {
	for i := range longs {
		for tail := range longs[i] {
			first, second := FirstLongHead+i, tail
			switch {
			case tail < loneTail:
				first, second = plainTail+tail%32, first-tail&32
			case tail < plainTail:
				first, second = i, 0
			}
			longs[i][tail] = uint16(first | second<<8)
		}
	}
	return longs
}()

// UnpackSlack is the room that Unpack needs beyond two bytes for each head.
const UnpackSlack = 128

// Unpack writes the bytes that some heads stand for, and returns how many it wrote and how many tails it took. It may read
// heads and tails up to their capacities, and tails must have room for one more than the long heads take.
func Unpack(to, heads, tails []byte, shorts *Shorts) (written, taken int) {
	return unpack(to, heads, tails, shorts, false)
}

// UnpackPadded is Unpack, but writes two bytes for every head. The second may be zero.
func UnpackPadded(to, heads, tails []byte, shorts *Shorts) (taken int) {
	_, taken = unpack(to, heads, tails, shorts, true)
	return taken
}

// Word returns the bytes that a head stands for, as Longs has them. It ignores the tail of a short head.
func (s *Shorts) Word(head, tail byte) uint16 {
	at, long := head%FirstLongHead, -uint16(head/FirstLongHead) // a mask, since the choice can't be predicted
	return Longs[at][tail&byte(long)]&long | (uint16(s.First[at])|uint16(s.Second[at])<<8)&^long
}

func unpackPortable(to, heads, tails []byte, shorts *Shorts, padded bool) (written, taken int) {
	tails = tails[:cap(tails)]
	carry := 0xff00 // takes a word of two bytes past 16 bits
	if padded {
		carry = 0x10000
	}
	for _, head := range heads {
		word := shorts.Word(head, tails[taken])
		*(*[2]byte)(to[written:]) = [2]byte{byte(word), byte(word >> 8)}
		written += 1 + (int(word)+carry)>>16
		taken += int(head / FirstLongHead)
	}
	return written, taken
}
