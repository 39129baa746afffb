package kernel

// A Blend is the weights of a code and of another, in units of 1/blendUnit. They are under 15 in size.
type Blend struct{ own, other int16 }

const blendUnit = 1 << 11

// BlendOf rounds two weights.
func BlendOf(own, other float32) Blend {
	return Blend{int16(int32(own * blendUnit)), int16(int32(other * blendUnit))}
}

// BlendWith sets out[i] to the sum of codes[i] and other, weighted by blends[i], rounded, and stopping at ±127.
func BlendWith(codes []Code, other *Code, blends []Blend, out []Code) {
	blendWith(codes, other, blends[:len(codes)], out[:len(codes)])
}

func blendWithPortable(codes []Code, other *Code, blends []Blend, out []Code) {
	for i, b := range blends {
		for d, x := range &codes[i] {
			eighths := int32(x)*int32(b.own)>>8 + int32(other[d])*int32(b.other)>>8
			out[i][d] = int8(max(-127, min(127, (eighths+5)>>3)))
		}
	}
}
