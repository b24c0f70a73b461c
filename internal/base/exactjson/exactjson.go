// Package exactjson is encoding/json for strings that may be invalid UTF-8.
// Where that package writes U+FFFD, this one writes the byte as ‹\xe9›, so the
// output is valid for any JSON parser and Unmarshal restores the original.
package exactjson

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"unicode/utf8"

	jsonv1 "github.com/go-json-experiment/json/v1"
)

var byteEscape = regexp.MustCompile(`‹\\x[0-9a-f]{2}›`)

// Marshal is json.Marshal without the escaping of HTML.
func Marshal(value any) ([]byte, error) {
	encoded, err := encodeValue(value)
	if err != nil || !bytes.Contains(encoded, []byte(`\ufffd`)) && !hasByteEscape(encoded) {
		return encoded, err
	}
	return encodeValue(mapStrings(reflect.ValueOf(value), EncodeText).Interface())
}

// Unmarshal is the inverse of Marshal. target must be a pointer.
func Unmarshal(encoded []byte, target any) error {
	err := jsonv1.Unmarshal(encoded, target)
	if err == nil && hasByteEscape(encoded) {
		decoded := reflect.ValueOf(target).Elem()
		decoded.Set(mapStrings(decoded, DecodeText))
	}
	return err
}

func hasByteEscape(encoded []byte) bool { return bytes.Contains(encoded, []byte(`‹\\x`)) }

func encodeValue(value any) ([]byte, error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(encoded.Bytes(), []byte("\n")), err
}

// EncodeText returns valid UTF-8. It escapes each invalid byte, and the opening
// quote of text that would otherwise read as an escape.
func EncodeText(text string) string {
	text = byteEscape.ReplaceAllStringFunc(text, func(literal string) string { return `‹\xe2›‹\x80›‹\xb9›` + literal[len("‹"):] })
	encoded := make([]byte, 0, len(text))
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && size == 1 {
			encoded = fmt.Appendf(encoded, `‹\x%02x›`, text[0])
		} else {
			encoded = append(encoded, text[:size]...)
		}
		text = text[size:]
	}
	return string(encoded)
}

// DecodeText is the inverse of EncodeText.
func DecodeText(text string) string {
	return byteEscape.ReplaceAllStringFunc(text, func(escape string) string {
		decoded, _ := hex.DecodeString(escape[len(`‹\x`):][:2]) // The pattern admits only hexadecimal digits.
		return string(decoded)
	})
}

// mapStrings returns a copy of value in which convert has replaced each exported string.
func mapStrings(value reflect.Value, convert func(string) string) reflect.Value {
	if value.IsZero() {
		return value
	}
	result := reflect.New(value.Type()).Elem()
	result.Set(value)
	switch value.Kind() {
	case reflect.String:
		result.SetString(convert(value.String()))
	case reflect.Interface:
		result.Set(mapStrings(value.Elem(), convert))
	case reflect.Pointer:
		result.Set(reflect.New(value.Type().Elem()))
		result.Elem().Set(mapStrings(value.Elem(), convert))
	case reflect.Struct:
		for index := range value.NumField() {
			if field := result.Field(index); field.CanSet() {
				field.Set(mapStrings(field, convert))
			}
		}
	case reflect.Slice:
		result.Set(reflect.MakeSlice(value.Type(), value.Len(), value.Len()))
		for index := range value.Len() {
			result.Index(index).Set(mapStrings(value.Index(index), convert))
		}
	case reflect.Map:
		result.Set(reflect.MakeMap(value.Type()))
		for key, element := range value.Seq2() {
			result.SetMapIndex(mapStrings(key, convert), mapStrings(element, convert))
		}
	}
	return result
}
