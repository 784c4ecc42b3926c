package wire

import "zoneproof/internal/wal"

// Term names one primary's time. Old disks can give a vouch's epoch to a second primary, but not its random Nonce.
type Term struct {
	Vouch uint64    `json:"vouch,omitempty" cbor:"1,keyasint,omitempty"`
	Epoch wal.Epoch `json:"epoch" cbor:"2,keyasint"`
	Nonce uint64    `json:"nonce" cbor:"3,keyasint"`
}

// Sighting is a position that a primary has said two zones hold. Only a vouch may lose it (rule 10). Every log holds the zero Sighting.
//
// A router sends its last as a CheckLog, ahead of any request to a new primary. One whose log lacks that serves nothing that follows.
type Sighting struct {
	Term
	Durable wal.LSN `json:"durable" cbor:"4,keyasint"`
}
