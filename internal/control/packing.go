package control

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
)

// largeDocument is well under the 1.5 MiB that etcd takes in one request.
const largeDocument = 512 << 10

// gzipMagic starts no JSON.
const gzipMagic = "\x1f\x8b"

// pack gives a document's JSON, compressed if it is large.
func pack(document any) ([]byte, error) {
	encoded, err := json.Marshal(document)
	if err != nil || len(encoded) < largeDocument {
		return encoded, err
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err = w.Write(encoded)
	err = errors.Join(err, w.Close())
	return packed.Bytes(), err
}

func unpack(packed []byte, document any) error {
	if !bytes.HasPrefix(packed, []byte(gzipMagic)) {
		return json.Unmarshal(packed, document)
	}
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	return json.NewDecoder(r).Decode(document)
}
