package verify

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

// maxUnorderedRowCount bounds the quadratic search in an unordered table. A
// longer table is compared in blocks of this many rows.
const maxUnorderedRowCount = 256

// comparison is the state of one call of Compare.
type comparison struct {
	*Verifier
	selected ruleSet
	// layout describes the value that is being compared.
	layout layoutChange
	// hasDifferentTime is set once the two values of a clock field have differed.
	hasDifferentTime bool
}

func (c *comparison) compareReplies(expected, actual []protocol.Message) *Divergence {
	expectedFrames, streamKinds := splitReply(expected, nil)
	actualFrames, streamKinds := splitReply(actual, streamKinds)
	for _, kind := range streamKinds {
		expectedStream, actualStream := selectStream(expected, kind), selectStream(actual, kind)
		// Equal data still needs a scan if it can hold an identifier, because
		// an identifier that is equal once must be equal ever after.
		if !c.selected.declaresIdentifier(protocol.ValueText) && !expectedStream.hasFields() && expectedStream.hasEqualData(actualStream) {
			continue
		}
		header := protocol.Message{Kind: kind, Flags: protocol.Stream}
		if divergence := c.compareParts(header, expectedStream, actualStream); divergence != nil {
			return divergence
		}
	}
	for index := range max(len(expectedFrames), len(actualFrames)) {
		if index >= min(len(expectedFrames), len(actualFrames)) || expectedFrames[index].Kind != actualFrames[index].Kind {
			return newDivergence(expectedFrames[index:].joinData(), actualFrames[index:].joinData(),
				"message kinds differ at index %d (expected %d messages, actual %d)", index, len(expectedFrames), len(actualFrames))
		}
		frame := expectedFrames[index]
		header := protocol.Message{Kind: frame.Kind, Flags: frame.Flags & protocol.Opaque}
		if divergence := c.compareParts(header, expectedFrames[index:index+1], actualFrames[index:index+1]); divergence != nil {
			return divergence
		}
	}
	return nil
}

// compareParts compares two parts as messages with the kind and flags of header.
func (c *comparison) compareParts(header protocol.Message, expectedPart, actualPart part) *Divergence {
	text := expectedPart.annotate(c.types)
	expected, actual := header, header
	expected.Data, actual.Data = text.data, actualPart.joinData()
	repaired, isSingleValue := actual, false
	if header.Kind >= protocol.FirstKind {
		var divergence *Divergence
		remaining := listValues(c.codec, expected)
		// With every accepted value replaced by the expected one, the messages
		// must be equal. This covers all bytes outside the values.
		repaired = c.codec.Rewrite(protocol.Output, actual, func(value protocol.Value) []byte {
			if divergence != nil || len(remaining) == 0 || remaining[0].Name != value.Name {
				return value.Data
			}
			expectedData := remaining[0].Data
			remaining = remaining[1:]
			if isContent(header, value) {
				return value.Data
			}
			isSingleValue = bytes.Equal(expectedData, expected.Data) && bytes.Equal(value.Data, actual.Data)
			divergence = c.compareValues(value.Name, text.selectRange(expectedData), value.Data)
			return expectedData
		})
		if divergence != nil {
			return divergence
		}
	}
	switch {
	case bytes.Equal(expected.Data, repaired.Data):
	case !isSingleValue:
		return newDivergence(expected.Data, actual.Data, "messages of kind %d differ outside any field", header.Kind)
	// The codec has ignored a replacement of another length, and would ignore such a translation too.
	case slices.ContainsFunc(c.identifiers.uncommitted, func(pair identifierPair) bool { return len(pair.expected) != len(pair.actual) }):
		return newDivergence(expected.Data, actual.Data, "an identifier in a counted frame of kind %d differs in length", header.Kind)
	}
	return nil
}

func (c *comparison) compareValues(name string, expected annotatedText, actual []byte) *Divergence {
	if valueType := c.selected.findValueType(name); valueType != nil {
		if err := c.checkField(valueType, expected.data, actual); err != nil {
			return newDivergence(expected.data, actual, "value %s: %v", name, err)
		}
		return nil
	}
	if len(expected.reported) == 0 && !c.selected.declaresIdentifier(name) && bytes.Equal(expected.data, actual) {
		return nil
	}
	if c.selected.hasUnorderedLines(name) {
		return compareSortedLines(expected.data, actual)
	}
	c.layout = layoutChange{}
	if divergence := c.compareLines(name, expected, actual); divergence != nil {
		return divergence
	}
	if c.layout.columnsMoved && !c.layout.widthChanged {
		return newDivergence(expected.data, actual, "column widths differ although no field changed its width")
	}
	return nil
}

func compareSortedLines(expected, actual []byte) *Divergence {
	sortLines := func(text []byte) [][]byte { return slices.SortedFunc(bytes.Lines(text), bytes.Compare) }
	expectedLines, actualLines := sortLines(expected), sortLines(actual)
	if slices.EqualFunc(expectedLines, actualLines, bytes.Equal) {
		return nil
	}
	return newDivergence(bytes.Join(expectedLines, nil), bytes.Join(actualLines, nil), "the sorted lines differ")
}

func (c *comparison) compareLines(name string, text annotatedText, actual []byte) *Divergence {
	expected := text.data
	for lineNumber := 1; len(expected) > 0 || len(actual) > 0; {
		expectedRows := c.cutTable(name, expected)
		actualRows := make([][]byte, len(expectedRows))
		expectedSize, actualSize := 0, 0
		for index, row := range expectedRows {
			actualRows[index] = cutLine(actual[actualSize:])
			expectedSize += len(row)
			actualSize += len(actualRows[index])
		}
		if err := c.compareRows(name, text, expectedRows, actualRows); err != nil {
			return newDivergence(expected, actual, "line %d: %v", lineNumber, err)
		}
		expected, actual = expected[expectedSize:], actual[actualSize:]
		lineNumber += len(expectedRows)
	}
	return nil
}

// cutLine returns the first line of text with its line feed.
func cutLine(text []byte) []byte {
	if index := bytes.IndexByte(text, '\n'); index >= 0 {
		return text[:index+1]
	}
	return text
}

// cutTable returns the rows of the unordered table at the start of text, or
// else the first line alone.
func (c *comparison) cutTable(name string, text []byte) [][]byte {
	var rows [][]byte
	for line := range bytes.Lines(text) {
		if len(rows) == maxUnorderedRowCount || !c.selected.isUnorderedRow(name, line) {
			break
		}
		rows = append(rows, line)
	}
	if len(rows) == 0 {
		return [][]byte{cutLine(text)}
	}
	return rows
}

// compareRows pairs each expected row with a distinct actual row. The first
// pass accepts only pairs that need no new translation, so that two rows which
// differ in an identifier alone are not crossed.
func (c *comparison) compareRows(name string, text annotatedText, expectedRows, actualRows [][]byte) error {
	if len(expectedRows) == 1 {
		line := text.selectRange(expectedRows[0])
		if len(line.reported) == 0 && !c.selected.declaresIdentifier(name) && bytes.Equal(line.data, actualRows[0]) {
			return nil
		}
		return c.compareLine(line.data, c.findSpans(name, line), actualRows[0])
	}
	claimRow := func(row []byte, allowTranslation bool) bool {
		spans := c.findSpans(name, text.selectRange(row))
		for index, candidate := range actualRows {
			checkpoint, layout := len(c.identifiers.uncommitted), c.layout
			if c.compareLine(row, spans, candidate) == nil &&
				(allowTranslation || !slices.ContainsFunc(c.identifiers.uncommitted[checkpoint:], identifierPair.needsTranslation)) {
				actualRows = slices.Delete(actualRows, index, index+1)
				return true
			}
			c.identifiers.rollBack(checkpoint)
			c.layout = layout
		}
		return false
	}
	var unpaired [][]byte
	for _, row := range expectedRows {
		if !claimRow(row, false) {
			unpaired = append(unpaired, row)
		}
	}
	for _, row := range unpaired {
		if !claimRow(row, true) {
			return errUnpairedRow
		}
	}
	return nil
}

// findSpans returns the fields of an expected line. Of two that overlap, the
// one from the more trusted source stays.
func (c *comparison) findSpans(name string, line annotatedText) []span {
	spans := c.identifiers.tokens[protocol.Input].findTokens(line.data)
	for declared := range c.selected.findSpans(roleField, nil, name, line.data) {
		spans = insertSpan(spans, declared)
	}
	for _, reported := range line.reported {
		reported.start -= line.offset
		reported.end -= line.offset
		if reported.start >= 0 && reported.end <= len(line.data) {
			spans = insertSpan(spans, reported)
		}
	}
	if len(c.identifiers.positionalTypes) > 0 {
		for reference := range c.selected.findSpans(roleReference|roleInput, c.identifiers.positionalTypes, name, line.data) {
			if _, changed := c.identifiers.translate(protocol.Input, reference.valueType, line.data[reference.start:reference.end]); changed {
				spans = insertSpan(spans, reference)
			}
		}
	}
	return slices.DeleteFunc(spans, func(candidate span) bool {
		return len(selectOverlapping(line.opaque, line.offset+candidate.start, line.offset+candidate.end)) > 0
	})
}
