package text

import (
	"regexp/syntax"
	"unicode/utf8"
)

// HasStableMatch reports whether program is known to match t for all values of the
// digits that depend on time, or for none.
func (t Text) HasStableMatch(program *syntax.Prog) bool {
	isVarying := make([]bool, t.Len()+1)
	for _, field := range t.Fields {
		field = t.findVaryingPart(field)
		for offset := field.Offset; offset < field.Offset+field.Length && isTimeDependent(field); offset++ {
			isVarying[offset] = t.Data[offset] >= '0' && t.Data[offset] <= '9'
		}
	}
	return !matchDigits(program, t.Data, isVarying, 1) || matchDigits(program, t.Data, isVarying, 10)
}

// matchDigits searches data. An instruction accepts a varying byte if it accepts minDigitCount digits.
func matchDigits(program *syntax.Prog, data string, isVarying []bool, minDigitCount int) bool {
	var active, next []uint32
	isVisited, previous := make([]bool, len(program.Inst)), rune(-1)
	for offset := 0; offset <= len(data); {
		character, size := rune(-1), 1
		if offset < len(data) {
			character, size = utf8.DecodeRuneInString(data[offset:])
		}
		clear(isVisited)
		active = append(active, uint32(program.Start))
		for index := 0; index < len(active); index++ {
			if isVisited[active[index]] {
				continue
			}
			isVisited[active[index]] = true
			switch instruction := &program.Inst[active[index]]; instruction.Op {
			case syntax.InstMatch:
				return true
			case syntax.InstAlt, syntax.InstAltMatch:
				active = append(active, instruction.Out, instruction.Arg)
			case syntax.InstCapture, syntax.InstNop:
				active = append(active, instruction.Out)
			case syntax.InstEmptyWidth:
				if instruction.MatchEmptyWidth(previous, character) {
					active = append(active, instruction.Out)
				}
			default:
				if isVarying[offset] && countDigits(instruction) >= minDigitCount || !isVarying[offset] && instruction.MatchRune(character) {
					next = append(next, instruction.Out)
				}
			}
		}
		active, next, previous, offset = next, active[:0], character, offset+size
	}
	return false
}

func countDigits(instruction *syntax.Inst) (count int) {
	for digit := '0'; digit <= '9'; digit++ {
		if instruction.MatchRune(digit) {
			count++
		}
	}
	return count
}
