package seat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zoneproof/internal/election"
	"zoneproof/internal/link"
)

// Plain CBOR would cost a quiet node a tenth of its CPU. So a heartbeat's gauges come
// first, at eight bytes each. The rest follows as CBOR, and is decoded only when it changes.

var errShortHeartbeat = errors.New("the heartbeat is cut short")

// swapGauges replaces each of the numbers that change from one tick to the next. A released version's list never changes.
func (h *heartbeat) swapGauges(with func(uint64) uint64) {
	f := &h.Fitness
	swap(with, &h.Stamp.Sequence)
	swap(with, &h.Position.LSN, &h.Durable)
	swap(with, &h.Clock)
	swap(with, &h.Unsettled, &h.Staleness, &f.Flush, &f.Late, &f.Record)
	for seat := range election.Seats {
		swap(with, &h.Echo[seat].Sequence)
		swap(with, &h.Held[seat], &f.Links[seat])
	}
	for _, cores := range []*float32{&f.Load.Cores, &f.Load.Busy, &f.Load.Own, &f.Load.Stolen, &f.Usual.Cores, &f.Usual.Busy, &f.Usual.Own, &f.Usual.Stolen} {
		*cores = math.Float32frombits(uint32(with(uint64(math.Float32bits(*cores)))))
	}
}

func swap[T ~uint64 | int64 | time.Duration](with func(uint64) uint64, gauges ...*T) {
	for _, gauge := range gauges {
		*gauge = T(with(uint64(*gauge)))
	}
}

// sentBeat encodes a heartbeat once for all its listeners.
type sentBeat struct {
	beat   *heartbeat
	gauged []byte
}

// Encode appends the heartbeat.
func (s *sentBeat) Encode(data []byte, _ link.Version) []byte {
	if s.gauged == nil {
		rest, gauges := *s.beat, make([]byte, 0, 1<<10)
		rest.swapGauges(func(gauge uint64) uint64 {
			gauges = binary.BigEndian.AppendUint64(gauges, gauge)
			return 0
		})
		s.gauged = appendCBOR(gauges, &rest)
	}
	return append(data, s.gauged...)
}

func appendCBOR(data []byte, beat *heartbeat) []byte {
	buffer := bytes.NewBuffer(data)
	_ = cbor.MarshalToBuffer(beat, buffer) // numbers and strings always encode
	return buffer.Bytes()
}

// heardBeats decodes those of one link. They share what they point to, so nothing may change that.
type heardBeats struct {
	last *heartbeat
	// rest is what encoded holds.
	rest    heartbeat
	encoded []byte
}

// Decode makes a new last.
func (h *heardBeats) Decode(data []byte, _ link.Version) error {
	const gaugeBytes = 8 * (17 + 3*election.Seats)
	if len(data) <= gaugeBytes {
		return errShortHeartbeat
	}
	if encoded := data[gaugeBytes:]; !bytes.Equal(encoded, h.encoded) {
		var rest heartbeat
		if err := cbor.Unmarshal(encoded, &rest); err != nil {
			return err
		}
		h.rest, h.encoded = rest, bytes.Clone(encoded)
	}
	h.last = new(h.rest)
	h.last.swapGauges(func(uint64) (gauge uint64) {
		gauge, data = binary.BigEndian.Uint64(data), data[8:]
		return gauge
	})
	return nil
}
