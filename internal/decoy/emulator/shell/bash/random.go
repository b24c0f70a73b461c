package bash

import "math/rand/v2"

// randomSequence produces the values of $RANDOM that bash 5.1 and later produce
// after an assignment of the seed. A shell is seeded with its PID, so a full
// machine whose bashrc has RANDOM=$$ draws equal numbers. Translation cannot
// replace that: a 15-bit number is not recognizable in arbitrary output.
type randomSequence struct {
	seed, previous int
	// isSeededByClock is true in a subshell and in a shell that reads no bashrc.
	isSeededByClock bool
}

// reseedRandom gives s a sequence that no full machine reproduces.
func (s *interpreter) reseedRandom() {
	s.random = randomSequence{seed: rand.New(s.Random).IntN(1 << 30), isSeededByClock: true}
}

func (r *randomSequence) drawValue() int {
	const randomRange = 1 << 15
	// The parameters of Park and Miller's minimal standard generator.
	const multiplier, modulus = 16807, 1<<31 - 1
	for previous := r.previous; r.previous == previous; {
		r.seed = max(r.seed, 1) * multiplier % modulus
		r.previous = (r.seed>>16 ^ r.seed) % randomRange
	}
	return r.previous
}
