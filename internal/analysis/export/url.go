package export

import (
	"fmt"
	"regexp"
	"strings"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/protocol/event"
)

var (
	urlStart = regexp.MustCompile(`\b(?i:https?|ftp|tftp)://[\w\[]`)
	// unquotedURL ends at a shell's operators, and includes escaped characters.
	unquotedURL = regexp.MustCompile(`^(?:[\w.~:/?#\[\]@!+,=%*^\x{80}-\x{10ffff}-]|\\&\w|(?:&|\\;)[\w.%\[\]-]+\\?=|\\[()?=!#])*`)
)

// FindURLs returns the URLs in a command or a sinkholed request. Bytes other than
// printable ASCII are percent-encoded.
func FindURLs(item index.FeedItem) (urls []string) {
	text := item.Command
	attempt, isEgress := item.Event.(event.Egress)
	if isEgress {
		text = attempt.Detail
	}
	for strings.Contains(text, "://") {
		match := urlStart.FindStringIndex(text)
		if match == nil {
			break
		}
		url, size := text[match[0]:], len(text)-match[0]
		if attempt.Protocol != "http" {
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
