package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"
)

// TimeResolution is the precision with which columns store times. They are rounded
// down, so an added delay is never understated and a sync never appears late.
const TimeResolution = 10 * time.Microsecond

var errMalformedColumns = errors.New("malformed columns")

// Commands is stored by column, like WireRecords. The two make up most of the
// evidence, and similar values compress better when they are adjacent.
type Commands []Command

// WireRecords is stored by column.
type WireRecords []WireRecord

// column converts one field of the rows of type T.
type column[T any] struct {
	appendRows func(buffer []byte, rows []T) []byte
	readRows   func(input *bytes.Buffer, rows []T) error
}

// Whether a number is stored as is, or as the difference from the previous row.
const (
	absolute = false
	relative = true
)

var commandColumns = []column[Command]{
	newTextColumn(func(row *Command) *string { return &row.Text }),
	newTextColumn(func(row *Command) *string { return &row.Output }),
	newNumberColumn(func(row *Command) *time.Duration { return &row.InputTime }, TimeResolution, relative),
	newNumberColumn(func(row *Command) *time.Duration { return &row.ServiceTime }, TimeResolution, absolute),
	newNumberColumn(func(row *Command) *time.Duration { return &row.InjectedDelay }, TimeResolution, absolute),
	makeOptional(newTextColumn(func(row *Command) *string { return &row.ExitStatus })),
	makeOptional(newTextColumn(func(row *Command) *string { return &row.Columns })),
}

var wireColumns = []column[WireRecord]{
	newNumberColumn(func(row *WireRecord) *uint64 { return &row.Sequence }, 1, relative),
	newNumberColumn(func(row *WireRecord) *int64 { return &row.Size }, 1, absolute),
	newNumberColumn(func(row *WireRecord) *time.Duration { return &row.SyncTime }, TimeResolution, relative),
	newNumberColumn(func(row *WireRecord) *uint32 { return &row.Checksum }, 1, absolute),
	makeOptional(newNumberColumn(func(row *WireRecord) *time.Duration { return &row.AppendTime }, TimeResolution, relative)),
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (c Commands) MarshalBinary() ([]byte, error) { return encodeRows(commandColumns, c), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (c *Commands) UnmarshalBinary(data []byte) (err error) {
	*c, err = decodeRows(commandColumns, data)
	return err
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (w WireRecords) MarshalBinary() ([]byte, error) { return encodeRows(wireColumns, w), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (w *WireRecords) UnmarshalBinary(data []byte) (err error) {
	*w, err = decodeRows(wireColumns, data)
	return err
}

func encodeRows[T any](columns []column[T], rows []T) []byte {
	buffer := binary.AppendUvarint(nil, uint64(len(rows)))
	for _, field := range columns {
		buffer = field.appendRows(buffer, rows)
	}
	return buffer
}

func decodeRows[T any](columns []column[T], data []byte) ([]T, error) {
	input := bytes.NewBuffer(data)
	rowCount, err := readLength(input)
	rows := make([]T, rowCount)
	for _, field := range columns {
		err = errors.Join(err, field.readRows(input, rows))
	}
	return rows, err
}

// readLength reads a number that cannot exceed the length of the remaining input.
func readLength(input *bytes.Buffer) (int, error) {
	length, err := binary.ReadUvarint(input)
	if err != nil || length > uint64(input.Len()) {
		return 0, errMalformedColumns
	}
	return int(length), nil
}

// makeOptional returns a last column that stored rows may lack.
func makeOptional[T any](field column[T]) column[T] {
	return column[T]{
		appendRows: field.appendRows,
		readRows: func(input *bytes.Buffer, rows []T) error {
			if input.Len() == 0 {
				return nil
			}
			return field.readRows(input, rows)
		},
	}
}

func newTextColumn[T any](getField func(*T) *string) column[T] {
	return column[T]{
		appendRows: func(buffer []byte, rows []T) []byte {
			for index := range rows {
				text := *getField(&rows[index])
				buffer = append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
			}
			return buffer
		},
		readRows: func(input *bytes.Buffer, rows []T) error {
			for index := range rows {
				length, err := readLength(input)
				if err != nil {
					return err
				}
				*getField(&rows[index]) = string(input.Next(length))
			}
			return nil
		},
	}
}

func newNumberColumn[T any, N ~int64 | ~uint64 | ~uint32](getField func(*T) *N, unit N, isRelative bool) column[T] {
	getBase := func(rows []T, index int) int64 {
		if !isRelative || index == 0 {
			return 0
		}
		return int64(*getField(&rows[index-1]) / unit)
	}
	return column[T]{
		appendRows: func(buffer []byte, rows []T) []byte {
			for index := range rows {
				buffer = binary.AppendVarint(buffer, int64(*getField(&rows[index])/unit)-getBase(rows, index))
			}
			return buffer
		},
		readRows: func(input *bytes.Buffer, rows []T) error {
			for index := range rows {
				value, err := binary.ReadVarint(input)
				if err != nil {
					return errMalformedColumns
				}
				*getField(&rows[index]) = N(value+getBase(rows, index)) * unit
			}
			return nil
		},
	}
}
