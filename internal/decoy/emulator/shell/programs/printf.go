package programs

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// exactIntegerLimit bounds the integers that a float64 holds exactly.
const exactIntegerLimit = 1 << 53

var printfConversion = regexp.MustCompile(`%%|%([-0]?)([1-9]\d{0,2})?(\.\d)?([dfis])|%`)

// PrintfArgument is a value in both of its forms. Number is read only by a numeric conversion.
type PrintfArgument struct {
	Text   text.Text
	Number float64
}

// ExpandFormat applies the conversions %s, %d, %i and %f of printf(3).
func ExpandFormat(p *kernel.Process, format text.Text, takeArgument func(verb string) PrintfArgument) text.Text {
	var output text.Builder
	const conversionCost = 2048
	if !p.SpendBudget(conversionCost * strings.Count(format.Data, "%")) {
		return text.Text{}
	}
	end := 0
	for _, position := range printfConversion.FindAllStringIndex(format.Data, -1) {
		output.Append(format.Slice(end, position[0]))
		end = position[1]
		match := printfConversion.FindStringSubmatch(format.Data[position[0]:end])
		p.RequireSupport(match[0] != "%" && output.Len() < kernel.ValueSizeLimit)
		if match[4] == "" || !p.IsAlive() {
			output.AppendString("%")
			continue
		}
		flag, width, precision, verb := match[1], match[2], match[3], match[4]
		argument := takeArgument(verb)
		value := argument.Text
		switch verb {
		case "s":
			p.RequireSupport(flag != "0" && precision == "" && (width == "" || text.IsPrintable(value.Data)))
		case "f":
			value = text.New(fmt.Sprintf("%"+precision+"f", argument.Number))
		default:
			p.RequireSupport(precision == "")
			value = text.New(strconv.FormatInt(int64(argument.Number), 10))
		}
		if verb != "s" {
			p.RequireSupport(math.Abs(argument.Number) < exactIntegerLimit && (flag != "0" || argument.Number >= 0))
			if size, _ := strconv.Atoi(width); flag == "0" {
				value.Data = strings.Repeat("0", max(size-value.Len(), 0)) + value.Data
			}
			var isReproducible bool
			value, isReproducible = text.DeriveNumber(value.Data, argument.Text)
			p.RequireSupport(isReproducible)
		}
		output.AppendFormat("%"+flag+width+"s", value)
	}
	output.Append(format.SliceFrom(end))
	return output.Build()
}
