// Package stop names the points at which a test can hold a goroutine of a running process, to stage a race exactly.
// Only a binary that is built with the tag stoppoints has them. In any other, [At] is empty.
package stop

// Point is a place in the code.
type Point string

// The points of a router, and then those of a node.
const (
	// BeforeRequest is when a session is about to send one to a shard.
	BeforeRequest Point = "before-request"
	// AfterPrepare is when all participants are prepared, and no commit has been proposed.
	AfterPrepare Point = "after-prepare"
	// AfterDecision is when the decision is durable, and no participant has been told.
	AfterDecision Point = "after-decision"
	// AfterLookup is when a global index's entries have been read, and no shard has been asked for rows.
	AfterLookup Point = "after-lookup"
	// AfterSurvey is when the shards have said where their parts of a sequence stand, and none has drawn for the statement's rows.
	AfterSurvey Point = "after-survey"
	// BeforeSpread is when a router is about to take its sequences' levels to the shards, and its last round has ended.
	BeforeSpread Point = "before-spread"

	// AfterCopy is when a step's target has its copy, and nothing is held.
	AfterCopy Point = "after-copy"
	// AfterHold is when both of its shards hold the slice, and nothing is deleted.
	AfterHold Point = "after-hold"
	// AfterMend is when its rows are deleted and its copy is mended, and neither part is prepared.
	AfterMend Point = "after-mend"
	// AfterStep is when it has committed, and its move's progress is not stored.
	AfterStep Point = "after-step"
	// BeforeReply is when a write's last reply has passed the gate. Holding it holds the gate too.
	BeforeReply Point = "before-reply"
	// BeforePreparing is when a node is about to prepare its part of a step or a join.
	BeforePreparing Point = "before-preparing"
	// BeforeHandover is when a primary has stopped serving, and its PostgreSQL still runs.
	BeforeHandover Point = "before-handover"
	// AfterTransfer is when a seat has added a peer's WAL to its log, and has not read its position.
	AfterTransfer Point = "after-transfer"
	// BeforeBarrier is when a round of the gate has begun, and has flushed nothing.
	BeforeBarrier Point = "before-barrier"
	// AfterSegment is when a primary has sent a replica all of a segment of WAL, and nothing of the next.
	AfterSegment Point = "after-segment"
	// BeforeInspection is when a primary that has crashed is about to read its pages.
	BeforeInspection Point = "before-inspection"
	// BeforeRewind is when a seat has stopped PostgreSQL for a rewind, and has changed none of its data.
	BeforeRewind Point = "before-rewind"
	// MidRewind is when it has changed its data, which is of no use until the rewind ends.
	MidRewind Point = "mid-rewind"
	// AfterPart is when a replica has stored a part of a base backup, and told the primary.
	AfterPart Point = "after-part"
)

// Variable has a name for the cluster that is unique on its machine.
const Variable = "ZONEPROOF_STOP_POINTS"

// Socket is where a test listens to hold a cluster at a point. It holds each caller until it closes that connection.
func (p Point) Socket(cluster string) string { return "@zoneproof-stop/" + cluster + "/" + string(p) }
