package repair

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"zoneproof/internal/postgres/quarantine"
	"zoneproof/internal/postgres/verify"
)

// ErrDamaged is the sickness that a copy cures.
var ErrDamaged = errors.New("a page of its data is corrupt or unreadable; it copies afresh once both other seats are well")

var errDoubted = errors.New("its last WAL as a primary may be damaged; it copies afresh once another seat leads")

// sicknesses has one for data that two other seats contradict. A sick seat also keeps every seat from deleting what it has quarantined.
var sicknesses = map[quarantine.Standing]error{
	quarantine.Disputed: errors.New("its data differs from both other seats', but they may be wrong; it keeps its own until you choose, as the manual says"),
}

// notices only show in the status.
var notices = map[quarantine.Standing]error{
	quarantine.Undecided: errors.New("no two seats have the same data; nothing is changed until you choose, as the manual says"),
	quarantine.Kept:      errors.New("some of its pages have differed from the other seats'; it keeps those in postgres/differing until you delete that, as the manual says"),
}

// Effects are what a Health does to its seat. Each is called under the seat's lock.
type Effects interface {
	// SetSick makes a primary yield to any well replica, and the seat stand last.
	SetSick(bool)
	SetUnscrubbed(bool)
	// Mute keeps clients from a replica's data.
	Mute(bool)
}

// Health is all that is known against a seat. The seat's lock guards it.
type Health struct {
	effects Effects
	log     *slog.Logger

	full   error // of its disk
	lapsed error // its certificate
	misfit error // of its libraries
	lack   error // of an extension
	stale  error // the proof that its disk has lost a write
	// damaged says that its data has a corrupt or stale page, and doubted that the cause is its WAL.
	damaged, doubted bool
	unscrubbed       bool
	standing         quarantine.Standing
	// adoptions counts the copies that have replaced its data.
	adoptions int
	// untried says that the last of those has yet to catch up.
	untried bool

	sickness error
}

// NewHealth knows of nothing.
func NewHealth(effects Effects, log *slog.Logger) *Health { return &Health{effects: effects, log: log} }

// Sickness is nil if the seat is well.
func (h *Health) Sickness() error { return h.sickness }

// Trouble is its sickness, or else what only an operator need know.
func (h *Health) Trouble() error { return cmp.Or(h.sickness, notices[h.standing]) }

// Damaged says that its data has a corrupt or stale page.
func (h *Health) Damaged() bool { return h.damaged }

// Stale says that its disk has lost a write.
func (h *Health) Stale() bool { return h.stale != nil }

// Withheld says that it must not serve as a primary while a replica may take over.
func (h *Health) Withheld() bool { return h.doubted || h.stale != nil }

// Contradicted says that the peers or the ledger have shown the data to be wrong.
func (h *Health) Contradicted() bool { return sicknesses[h.standing] != nil || h.stale != nil }

// Unscrubbed says that its data has not passed a scrub since a crash, a rewind or a copy.
func (h *Health) Unscrubbed() bool { return h.unscrubbed }

// Scrubbed says that it has, and that none has since found it stale.
func (h *Health) Scrubbed() bool { return !h.unscrubbed && h.stale == nil }

// NoteMisfit takes each new finding of the libraries.
func (h *Health) NoteMisfit(misfit error) {
	h.misfit = misfit
	h.diagnose()
}

// NoteLack takes what it can't load of the extensions in use, or nil.
func (h *Health) NoteLack(lack error) {
	h.lack = lack
	h.diagnose()
}

// NoteSurvey takes what the files have shown before a vote.
func (h *Health) NoteSurvey(survey verify.Survey) {
	if survey.Doubted && !h.doubted || survey.Corrupt && !h.damaged {
		h.damaged, h.doubted = true, survey.Doubted
		h.diagnose()
	}
}

func (h *Health) setDamaged(damaged bool) {
	h.damaged, h.doubted = damaged, h.doubted && damaged
	h.diagnose()
}

func (h *Health) setUnscrubbed(unscrubbed bool) {
	h.unscrubbed = unscrubbed
	h.effects.SetUnscrubbed(unscrubbed)
}

// setStanding makes a seat that two others contradict sick, and keeps clients from its data.
func (h *Health) setStanding(standing quarantine.Standing) {
	if h.standing == standing {
		return
	}
	h.standing = standing
	h.effects.Mute(h.Contradicted())
	h.diagnose()
}

// noteStale makes the seat sick, and keeps readers from it, until it has copied.
func (h *Health) noteStale(proof error) {
	if h.stale != nil {
		return
	}
	h.stale = fmt.Errorf("%w; it copies afresh once another seat that is well leads", proof)
	h.damaged = true
	h.effects.Mute(true)
	h.diagnose()
}

// diagnose tells the election.
func (h *Health) diagnose() {
	sickness := cmp.Or(h.full, h.lapsed, h.stale, sicknesses[h.standing], h.misfit, h.lack)
	if h.doubted {
		sickness = cmp.Or(sickness, errDoubted)
	} else if h.damaged {
		sickness = cmp.Or(sickness, ErrDamaged)
	}
	if sickness != nil {
		h.log.Error("this seat is sick", "why", sickness)
	} else if h.sickness != nil {
		h.log.Info("this seat is well again")
	}
	h.sickness = sickness
	h.effects.SetSick(sickness != nil)
}
