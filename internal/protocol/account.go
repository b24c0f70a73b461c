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
	// NeedsKeys asks an SSH slot for KeyFiles instead.
	NeedsKeys bool `json:"needs_keys,omitempty"`
	// Login asks an SSH slot for a Verdict instead.
	Login *LoginQuery `json:"login,omitempty"`
}

// LoginQuery describes an SSH login whose credential is valid.
type LoginQuery struct {
	Method LoginMethod `json:"method"`
	// VisitKey is the offered public key, if it is in one of KeyFiles.
	VisitKey []byte `json:"visit_key,omitempty"`
}

// LoginMethod is a kind of credential.
type LoginMethod string

// The values of LoginMethod.
const (
	LoginByPassword LoginMethod = "password"
	LoginByKey      LoginMethod = "key"
)

// LoginVerdict is how the sshd of a slot answers a LoginQuery. The zero value accepts it.
type LoginVerdict struct {
	// IsKeyRefused is about VisitKey, as for a file with unsafe modes.
	IsKeyRefused bool         `json:"is_key_refused,omitempty"`
	Account      AccountState `json:"account,omitempty"`
	// MethodLists is sshd's AuthenticationMethods, if that can require several credentials.
	MethodLists string `json:"method_lists,omitempty"`
	// Banner is PAM's message for AccountDenied.
	Banner string `json:"banner,omitempty"`
}

// AccountState is what sshd does with an account, whatever the credential.
type AccountState string

// The values of AccountState.
const (
	AccountAccepted AccountState = ""
	// AccountRefused is answered as a wrong credential is.
	AccountRefused AccountState = "refused"
	// AccountDenied ends the connection after a valid credential.
	AccountDenied AccountState = "denied"
)

// KeyFile is one of sshd's AuthorizedKeysFile.
type KeyFile struct {
	Path    string `json:"path"`
	Content string `json:"content"`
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
	PasswordHash    string    `json:"password_hash,omitempty"`
	IsPasswordValid bool      `json:"is_password_valid,omitempty"`
	KeyFiles        []KeyFile `json:"key_files,omitempty"`
	// HasServer is set if a valid credential needs the Verdict of a further query.
	HasServer bool         `json:"has_server,omitempty"`
	Verdict   LoginVerdict `json:"verdict,omitzero"`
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
