package persona

import (
	"errors"
	"fmt"
	"slices"
)

// maxAttempt bounds the rejected passwords that a visit stores for one account.
const maxAttempt = 100

// Account is a login that succeeds.
type Account struct {
	Protocol string `yaml:"protocol"`
	User     string `yaml:"user"`
	Password string `yaml:"password"`
	// AnyPassword accepts one password of each visit's choice instead of Password.
	AnyPassword bool `yaml:"any_password,omitempty"`
	// Except lists the passwords that AnyPassword never accepts.
	Except []string `yaml:"except,omitempty"`
	// Attempt makes AnyPassword accept the visit's nth distinct password, from 1.
	Attempt int `yaml:"attempt,omitempty"`
}

// ListPasswords returns the fixed passwords with which user logs in to protocol.
func (p *Persona) ListPasswords(protocol, user string) []string {
	var passwords []string
	for _, account := range p.Accounts {
		if account.Protocol == protocol && account.User == user && !account.AnyPassword {
			passwords = append(passwords, account.Password)
		}
	}
	return passwords
}

// FindOpenAccount returns the first account of user that has AnyPassword, or nil.
func (p *Persona) FindOpenAccount(protocol, user string) *Account {
	index := slices.IndexFunc(p.Accounts, func(account Account) bool {
		return account.Protocol == protocol && account.User == user && account.AnyPassword
	})
	if index < 0 {
		return nil
	}
	return &p.Accounts[index]
}

func (p *Persona) validateAccount(account Account) error {
	isCleartext := account.Protocol == "ssh" || account.Protocol == "smtp" ||
		account.Protocol == "postgres" && p.Services["postgres"]["authentication"] == "password"
	switch {
	case account.Protocol == "" || account.User == "":
		return errors.New("needs a protocol and a user")
	case !account.AnyPassword && (account.Attempt != 0 || len(account.Except) > 0):
		return errors.New("has attempt or except, expected any_password: true with them")
	case account.AnyPassword && account.Password != "":
		return errors.New("has both password and any_password, expected one")
	case account.AnyPassword && !isCleartext:
		return fmt.Errorf("has any_password, but a %s login does not reveal its password: expected ssh, smtp, or postgres with authentication: password", account.Protocol)
	case account.Attempt < 0 || account.Attempt > maxAttempt:
		return fmt.Errorf("has attempt %d, expected 1 to %d", account.Attempt, maxAttempt)
	}
	return nil
}
