package ssh

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Features that the options of a key can deny.
const (
	featureAgent      = "agent-forwarding"
	featureForwarding = "port-forwarding"
	featureTerminal   = "pty"
	featureUserRC     = "user-rc"
	featureX11        = "x11-forwarding"
)

var (
	keyFeatures     = []string{featureAgent, featureForwarding, featureTerminal, featureUserRC, featureX11}
	variablePattern = regexp.MustCompile(`^\w+=`)
)

// keyOptions holds the options of a line of authorized_keys. The zero value permits everything.
type keyOptions struct {
	deniedFeatures []string
	// Each of these is nil without its option.
	command, sourcePatterns *string
	// expiryTime is in Unix seconds, or 0.
	expiryTime int64
	// These hold "HOST:PORT", where both parts may be "*". An empty list permits all.
	permittedDestinations, permittedListeners []string
	// tunnel is " tun=NUMBER" or empty.
	tunnel                                                      string
	isAuthority, hasPrincipals, needsNoTouch, needsVerification bool
}

// parseKeyOptions returns the errors of sshd.
func parseKeyOptions(texts []string) (options keyOptions, err error) {
	for _, text := range texts {
		name, value, hasValue := strings.Cut(text, "=")
		switch name = strings.ToLower(name); {
		case !hasValue:
			err = options.setFlag(name)
		case !strings.HasPrefix(value, `"`):
			err = errors.New("missing start quote")
		default:
			err = options.setValue(name, strings.ReplaceAll(strings.TrimSuffix(value[1:], `"`), `\"`, `"`))
		}
		if err != nil {
			break
		}
	}
	return options, err
}

func (o *keyOptions) setFlag(name string) error {
	switch feature, isNegated := strings.CutPrefix(name, "no-"); {
	case name == "restrict":
		o.deniedFeatures = slices.Clone(keyFeatures)
	case name == "cert-authority":
		o.isAuthority = true
	case feature == "touch-required":
		o.needsNoTouch = isNegated
	case feature == "verify-required":
		o.needsVerification = !isNegated
	case !slices.Contains(keyFeatures, feature):
		return errors.New("unknown key option")
	case isNegated:
		o.deniedFeatures = append(o.deniedFeatures, feature)
	default:
		o.deniedFeatures = slices.DeleteFunc(o.deniedFeatures, func(denied string) bool { return denied == feature })
	}
	return nil
}

func (o *keyOptions) setValue(name, value string) (err error) {
	switch {
	case name == "command" && o.command != nil, name == "from" && o.sourcePatterns != nil, name == "principals" && o.hasPrincipals:
		return fmt.Errorf("multiple %q clauses", name)
	case name == "command":
		o.command = &value
	case name == "from":
		o.sourcePatterns = &value
	case name == "principals":
		o.hasPrincipals = true
	case name == "expiry-time":
		return o.setExpiryTime(value)
	case name == "environment" && !variablePattern.MatchString(value):
		return errors.New("invalid environment string")
	case name == "environment": // PermitUserEnvironment is off.
	case name == "permitopen":
		o.permittedDestinations, err = appendPermission(o.permittedDestinations, value)
	case name == "permitlisten" && !strings.Contains(value, ":"):
		return o.setValue(name, "*:"+value)
	case name == "permitlisten":
		o.permittedListeners, err = appendPermission(o.permittedListeners, value)
	case name == "tunnel":
		number, err := strconv.ParseUint(strings.Replace(value, "any", "2147483647", 1), 10, 31)
		if o.tunnel = fmt.Sprint(" tun=", number); err != nil {
			return errors.New("invalid tun device")
		}
	default:
		return errors.New("unknown key option")
	}
	return err
}

func (o *keyOptions) setExpiryTime(value string) error {
	const layout = "20060102150405"
	value = strings.TrimSuffix(strings.TrimSuffix(strings.ToUpper(value), "Z"), "UTC")
	expiry, err := time.Parse(layout[:min(len(value), len(layout))], value)
	if err != nil || expiry.Unix() <= 0 || !slices.Contains([]int{8, 12, 14}, len(value)) {
		return errors.New("invalid expires time")
	}
	if o.expiryTime == 0 || expiry.Unix() < o.expiryTime {
		o.expiryTime = expiry.Unix()
	}
	return nil
}

func appendPermission(permissions []string, value string) ([]string, error) {
	host, port, err := net.SplitHostPort(value)
	if err == nil && port != "*" {
		var number int
		number, err = net.LookupPort("tcp", port)
		port = strconv.Itoa(number)
	}
	if err != nil || port == "0" {
		return nil, errors.New("invalid permission port")
	}
	return append(permissions, net.JoinHostPort(host, port)), nil
}

func (o *keyOptions) permitsFeature(feature string) bool {
	return !slices.Contains(o.deniedFeatures, feature)
}

// permitsEndpoint applies permittedDestinations or permittedListeners.
func (o *keyOptions) permitsEndpoint(permissions []string, host string, port int) bool {
	return o.permitsFeature(featureForwarding) && (len(permissions) == 0 || slices.ContainsFunc(permissions, func(permission string) bool {
		permittedHost, permittedPort, _ := net.SplitHostPort(permission)
		return (permittedHost == "*" || permittedHost == host) && (permittedPort == "*" || permittedPort == strconv.Itoa(port))
	}))
}

// describeRefusal returns sshd's reason why the key cannot log in from source at now, or else "".
func (o *keyOptions) describeRefusal(source netip.Addr, now time.Time) string {
	switch {
	case o.expiryTime != 0 && o.expiryTime < now.Unix():
		return "entry expired at " + time.Unix(o.expiryTime, 0).UTC().Format("2006-01-02T15:04:05")
	case o.hasPrincipals:
		return "principals on non-CA key"
	case o.sourcePatterns != nil && !matchesSource(*o.sourcePatterns, source):
		return fmt.Sprintf("Your host '%s' is not permitted to use this key for login.", source)
	default:
		return ""
	}
}

func matchesSource(patterns string, source netip.Addr) (isMatch bool) {
	for pattern := range strings.SplitSeq(strings.ToLower(patterns), ",") {
		pattern, isNegated := strings.CutPrefix(pattern, "!")
		prefix, _ := netip.ParsePrefix(pattern)
		address, _ := netip.ParseAddr(pattern)
		// Only * and ? are wildcards.
		matchesText, _ := path.Match(pattern, source.String())
		if matchesText && !strings.ContainsAny(pattern, `[\`) || prefix.Contains(source) || address == source {
			if isMatch = true; isNegated {
				return false
			}
		}
	}
	return isMatch
}

// formatSummary returns the text that sshd sends to the client.
func (o *keyOptions) formatSummary() string {
	summary := "key options:"
	appendIf := func(isSet bool, text string) {
		if isSet {
			summary += " " + text
		}
	}
	appendFeature := func(feature string) { appendIf(o.permitsFeature(feature), feature) }
	appendFeature(featureAgent)
	appendIf(o.command != nil, "command")
	if o.expiryTime != 0 {
		summary += "expires" // sshd omits the space.
	}
	appendIf(o.needsNoTouch, "no-touch-required")
	appendIf(len(o.permittedDestinations) > 0, "permitopen")
	appendIf(len(o.permittedListeners) > 0, "permitlisten")
	appendFeature(featureForwarding)
	appendFeature(featureTerminal)
	appendIf(o.needsVerification, "uv")
	summary += o.tunnel
	appendFeature(featureUserRC)
	appendFeature(featureX11)
	return summary
}
