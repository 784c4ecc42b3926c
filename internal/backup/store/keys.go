package store

import (
	"errors"
	"strings"

	"filippo.io/age"

	"zoneproof/internal/backup"
)

// NoKey is a word that accepts files which are not encrypted, beside some keys.
const NoKey = "none"

// CheckKeys takes private keys, with white space between them.
func CheckKeys(keys string) error {
	_, err := sealsOf(keys)
	return err
}

// sealsOf returns one at least.
func sealsOf(keys string) ([]seal, error) {
	words := strings.Fields(keys)
	seals := make([]seal, max(len(words), 1))
	for i, word := range words {
		if word == NoKey {
			continue
		}
		if _, err := age.ParseHybridRecipient(word); err == nil {
			return nil, errors.New("that is a public key, and only the private one opens backups")
		}
		key, err := age.ParseHybridIdentity(word)
		if err != nil {
			return nil, errNoKey
		}
		seals[i] = seal{key: key, public: key.Recipient()}
	}
	return seals, nil
}

// WithKeyOf returns a store that has, of this one's keys, only that of a span.
func (s *Store) WithKeyOf(head backup.Head) (*Store, error) {
	for _, given := range s.given {
		if given.digest() != head.Key {
			continue
		}
		one := *s
		one.seal.key, one.seal.public, one.source.Key = given.key, given.public, ""
		if given.key != nil {
			one.source.Key = given.key.String()
		}
		return &one, nil
	}
	why := "it is encrypted with another key: give that one too"
	if head.Key == "" {
		why = `it is not encrypted, although a key was given: to accept that, add the line "` + NoKey + `" to the key's file`
	} else if s.source.Key == "" {
		why = "it is encrypted, and no key was given"
	}
	return nil, s.Blame(string(head.Span), errors.New(why))
}
