package webhook

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// endpoint is where requests go. Errors omit its parts, which are usually secrets.
type endpoint struct {
	url    string
	header http.Header
}

// parseEndpoint takes a URL, followed by a line NAME: VALUE for each header.
func parseEndpoint(text string) (endpoint, error) {
	lines := strings.Split(text, "\n")
	parsed := endpoint{url: strings.TrimSpace(lines[0]), header: http.Header{}}
	if address, err := url.Parse(parsed.url); err != nil || address.Host == "" || address.Scheme != "https" && address.Scheme != "http" {
		return endpoint{}, errors.New("the webhook's URL must be one line that starts with https:// or http://")
	}
	for index, line := range lines[1:] {
		name, value, hasColon := strings.Cut(strings.TrimSpace(line), ":")
		if name == "" && !hasColon {
			continue
		}
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || strings.HasPrefix(value, "//") {
			return endpoint{}, fmt.Errorf("header %d of the webhook must have the form NAME: VALUE", index+1)
		}
		parsed.header.Add(name, strings.TrimSpace(value))
	}
	if parsed.header.Get("Content-Type") == "" {
		parsed.header.Set("Content-Type", "application/json")
	}
	return parsed, nil
}
