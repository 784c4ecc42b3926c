package chart

import (
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/onsale"
)

func TestMarksDivideTheTableAndAreDrawn(t *testing.T) {
	start := time.Date(2027, 1, 5, 9, 30, 0, 0, time.UTC)
	report := &onsale.Report{Sale: onsale.Sale{Start: start, Duration: 3 * time.Second}}
	for i := range 12 {
		report.Curve = append(report.Curve, onsale.Tick{Served: 100 * (1 + i/4), Waits: onsale.Waits{1}})
	}
	report.Curve[5].Stall.Surviving.Wait = 640 * time.Millisecond
	marks, err := ReadMarks(strings.NewReader("2027-01-05T09:30:02Z\thealed\r\n\n1s a <cut> & off\n1h too late\n"), start)
	require.NoError(t, err)

	var table, picture strings.Builder
	require.NoError(t, WriteTable(&table, report, marks))
	assert.Regexp(t, `(?s)0\.0 +400 .* start\n +1\.0 +800 .* 640 .* off\n +2\.0 +1200 .* healed\n$`, table.String())

	require.NoError(t, WriteSVG(&picture, report, marks))
	var svg struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal([]byte(picture.String()), &svg))
	assert.Subset(t, svg.Texts, []string{"a <cut> & off", "healed"})
	assert.NotContains(t, svg.Texts, "too late")
	assert.NotContains(t, picture.String(), "NaN")

	_, err = ReadMarks(strings.NewReader("soon healed"), start)
	assert.ErrorContains(t, err, "line 1")
	_, err = ReadMarks(strings.NewReader("1s cut\r2s healed\r"), start)
	assert.ErrorContains(t, err, "carriage return")
	assert.ErrorContains(t, WriteSVG(&picture, &onsale.Report{}, nil), "no curve")
}
