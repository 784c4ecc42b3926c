package wire

import "zoneproof/internal/owners"

// Consignment is the copy that a step's source keeps of all that it sent (rule 35).
type Consignment struct {
	owners.Step
	ID     uint64
	Pieces int
	// Version is that of the catalog, during the step.
	Version int64
}

// These are about consignments. Their answers pass the gate.
const (
	ListConsignments    MoveOp = iota + 16 // answer the shard's Consignments
	ReadPiece                              // answer the Data of one Piece of a Consignment
	StagePiece                             // store that on its target, if there is Data. Answer the next Piece that the target lacks
	AwaitBackups                           // answer the shard's Tenure, once all its seats and any backups have that
	ReleaseConsignments                    // drop those that are due and BackedUp, and answer Kept
)

// Kept tells of the consignments that are Left. Awaited are the targets of those that are due to go.
type Kept struct {
	Left    int
	Awaited []int
}
