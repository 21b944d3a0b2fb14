package settings

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
)

// key encrypts secrets. The zero key is none, and decrypts nothing.
type key common.Hash

// Keys come from the takeover secret, which every voter has, and which is in no log, backup or archive.
// A reader gets the first from a voter. It never gets the second, or whoever took it could give orders to the voters.
type Keys struct{ nodes, admins key }

// KeysOf returns the keys that go with a takeover key, which may be nil.
func KeysOf(takeover ed25519.PrivateKey) Keys {
	if takeover == nil {
		return Keys{}
	}
	root := key(takeover.Seed())
	return Keys{key(root.mac("nodes", nil)), key(root.mac("admins", nil))}
}

func (k key) mac(purpose string, text []byte) common.Hash {
	sum := hmac.New(sha256.New, k[:])
	sum.Write([]byte("belay settings " + purpose + "\x00"))
	sum.Write(text)
	return common.Hash(sum.Sum(nil))
}

// name is what the agreed settings call a key for nodes, and the key for admins that goes with it.
func (k key) name() common.Hash {
	if k == (key{}) {
		return common.Hash{}
	}
	return k.mac("name", nil)
}

func (k key) aead() cipher.AEAD {
	block, _ := aes.NewCipher(k.mac("cipher", nil).Bytes()) // Neither fails for a key of 32 bytes.
	aead, _ := cipher.NewGCM(block)
	return aead
}

// encrypt takes its nonce from the text. So equal texts are encrypted alike, and a record that is made twice is no news.
func (k key) encrypt(text []byte) []byte {
	if k == (key{}) {
		return nil
	}
	aead := k.aead()
	nonce := k.mac("nonce", text).Bytes()[:aead.NonceSize()]
	return append(nonce, aead.Seal(nil, nonce, text, nil)...)
}

func (k key) decrypt(encrypted []byte) (text []byte, ok bool) {
	aead := k.aead()
	if k == (key{}) || len(encrypted) < aead.NonceSize() {
		return nil, false
	}
	text, err := aead.Open(nil, encrypted[:aead.NonceSize()], encrypted[aead.NonceSize():], nil)
	return text, err == nil
}

func textOf(nodes config.ChainNodes) []byte {
	text, _ := json.Marshal(nodes) // Every field has a type that encodes.
	return text
}

func sameNodes(a, b config.ChainNodes) bool { return string(textOf(a)) == string(textOf(b)) }

func (k Keys) encryptNodes(nodes config.ChainNodes) []byte { return k.nodes.encrypt(textOf(nodes)) }

func (k Keys) decryptNodes(encrypted []byte) (nodes config.ChainNodes, ok bool) {
	text, ok := k.nodes.decrypt(encrypted)
	return nodes, ok && json.Unmarshal(text, &nodes) == nil
}
