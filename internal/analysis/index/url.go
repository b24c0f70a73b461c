package index

import (
	"fmt"
	"regexp"
	"strings"

	"decoysplice/internal/protocol/event"
)

var (
	urlStart    = regexp.MustCompile(`\b(?i:https?|ftp|tftp)://[\w\[]`)
	urlArgument = regexp.MustCompile(`^(?:--[\w-]+=)?\w+://\S+$`)
	// unquotedURL ends at a shell's operators, and includes escaped characters.
	unquotedURL = regexp.MustCompile(`^(?:[\w.~:/?#\[\]@!+,=%*^\x{80}-\x{10ffff}-]|\\&\w|(?:&|\\;)[\w.%\[\]-]+\\?=|\\[()?=!#])*`)
)

// FindURLs returns the URLs in a command, a program's arguments or a sinkholed request.
// Bytes other than printable ASCII are percent-encoded.
func (a Activity) FindURLs() (urls []string) {
	switch details := a.Event.(type) {
	case event.Egress:
		return findURLs(details.Detail, details.Protocol == "http")
	case requestedURLs:
		return details.urls
	case event.Program:
		for _, argument := range details.Arguments[min(1, len(details.Arguments)):] {
			// The shell has removed the quotes of an argument that is a URL. Any other may be a script.
			urls = append(urls, findURLs(argument, urlArgument.MatchString(argument))...)
		}
		return urls
	}
	return findURLs(a.Command, false)
}

// findURLs takes the rest of text for the first URL if isLiteral is true.
func findURLs(text string, isLiteral bool) (urls []string) {
	for strings.Contains(text, "://") {
		match := urlStart.FindStringIndex(text)
		if match == nil {
			break
		}
		url, size := text[match[0]:], len(text)-match[0]
		if !isLiteral {
			url, size = cutURL(text[:match[0]], url)
		}
		text, urls = text[match[0]+size:], append(urls, encodeUnprintable(url))
	}
	return urls
}

// cutURL returns the URL at the start of text, which follows prefix in a command, and its length there.
func cutURL(prefix, text string) (url string, size int) {
	for _, quote := range []string{`\"`, `\'`, `"`, `'`} {
		if !strings.HasSuffix(prefix, quote) {
			continue
		}
		if quoted, _, isClosed := strings.Cut(text, quote); isClosed && !strings.ContainsAny(quoted, " \t\r\n") {
			url, _, _ = strings.Cut(quoted, `\`) // An escape sequence, as for printf, ends it.
			return url, len(url)
		}
	}
	unquoted := unquotedURL.FindString(text)
	return strings.ReplaceAll(unquoted, `\`, ""), len(unquoted)
}

func encodeUnprintable(url string) string {
	var encoded []byte
	for _, character := range []byte(url) {
		if character <= ' ' || character > '~' {
			encoded = fmt.Appendf(encoded, "%%%02X", character)
		} else {
			encoded = append(encoded, character)
		}
	}
	return string(encoded)
}
