package session

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

// A fragment differs in each replay, but shows no other state in the slot: a barrier
// restores each file that holds one, and an emulator refuses to store one elsewhere.

// replaceFragmentLines returns actual with those lines of expected that have a fragment.
func replaceFragmentLines(expected, actual []protocol.Message) []protocol.Message {
	var kinds []protocol.Kind
	for _, output := range expected {
		if slices.ContainsFunc(output.Fields, isFragment) && !slices.Contains(kinds, output.Kind) {
			kinds = append(kinds, output.Kind)
			actual = replaceLines(actual, output.Kind, listFragmentLines(expected, output.Kind))
		}
	}
	return actual
}

func isFragment(field protocol.Field) bool { return field.Type == protocol.FragmentType }

func isTextOfKind(output protocol.Message, kind protocol.Kind) bool {
	return output.Kind == kind && output.Has(protocol.Stream) && !output.Has(protocol.Opaque)
}

// listFragmentLines returns the lines of reply's text that have a fragment, by their index.
func listFragmentLines(reply []protocol.Message, kind protocol.Kind) map[int][]byte {
	var text []byte
	var fragments []protocol.Field
	for _, output := range reply {
		if !isTextOfKind(output, kind) {
			continue
		}
		for _, field := range output.Fields {
			if field.Offset += len(text); isFragment(field) {
				fragments = append(fragments, field)
			}
		}
		text = append(text, output.Data...)
	}
	lines, index, offset := map[int][]byte{}, 0, 0
	for line := range bytes.Lines(text) {
		for len(fragments) > 0 && fragments[0].Offset+fragments[0].Length <= offset {
			fragments = fragments[1:]
		}
		if offset += len(line); len(fragments) > 0 && fragments[0].Offset < offset {
			lines[index] = line
		}
		index++
	}
	return lines
}

// replaceLines returns a copy of reply whose text has lines at their indexes. It modifies lines.
func replaceLines(reply []protocol.Message, kind protocol.Kind, lines map[int][]byte) []protocol.Message {
	replaced, lineIndex := slices.Clone(reply), 0
	for index, output := range reply {
		if !isTextOfKind(output, kind) {
			continue
		}
		var data []byte
		for piece := range bytes.Lines(output.Data) {
			if line, found := lines[lineIndex]; found {
				data, lines[lineIndex] = append(data, line...), nil // The line may continue in the next message.
			} else {
				data = append(data, piece...)
			}
			if piece[len(piece)-1] == '\n' {
				lineIndex++
			}
		}
		replaced[index].Data, replaced[index].Fields = data, nil
	}
	return replaced
}
