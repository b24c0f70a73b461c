package protocol

import "slices"

// Authenticator is a Host whose logins depend on what the visit has done.
type Authenticator interface {
	// QueryAccount returns the zero value if the visit has no slot.
	QueryAccount(query AccountQuery) StoredAccount
	// ChoosePassword applies the user's account with persona.Account.AnyPassword, if any.
	ChoosePassword(user, password string) (isAccepted bool)
}

// AccountQuery asks a visit's slot for the credentials of a user.
type AccountQuery struct {
	User string `json:"user"`
	// Password is checked inside an SSH slot, since the attacker chooses the cost of the hash.
	Password []byte `json:"password,omitempty"`
	// NeedsKeys asks an SSH slot for AuthorizedKeys instead.
	NeedsKeys bool `json:"needs_keys,omitempty"`
}

// Special values of StoredAccount.PasswordHash.
const (
	// LockedPasswordHash matches no password.
	LockedPasswordHash = "!"
	// EmptyPasswordHash matches only an empty MySQL password.
	EmptyPasswordHash = "-"
)

// StoredAccount is the untrusted answer to an AccountQuery.
type StoredAccount struct {
	// PasswordHash is empty unless the visit has set the user's password. The
	// persona's passwords then no longer apply.
	PasswordHash    string `json:"password_hash,omitempty"`
	IsPasswordValid bool   `json:"is_password_valid,omitempty"`
	HomeDirectory   string `json:"home_directory,omitempty"`
	AuthorizedKeys  string `json:"authorized_keys,omitempty"`
	// ScriptError is the only field that is set if a working SSH slot cannot run the query,
	// as when its visit has broken the query's programs.
	ScriptError string `json:"script_error,omitempty"`
}

// QueryAccount returns the zero value unless host is an Authenticator.
func QueryAccount(host Host, query AccountQuery) StoredAccount {
	if authenticator, ok := host.(Authenticator); ok {
		return authenticator.QueryAccount(query)
	}
	return StoredAccount{}
}

// TryPersonaPassword makes one login attempt on the persona's accounts.
func TryPersonaPassword(host Host, protocolName, user, password string) (isAccepted bool) {
	if slices.Contains(host.Persona().ListPasswords(protocolName, user), password) {
		return true
	}
	authenticator, ok := host.(Authenticator)
	return ok && authenticator.ChoosePassword(user, password)
}
