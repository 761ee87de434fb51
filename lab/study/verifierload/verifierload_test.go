package verifierload

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/labtest"
	"regioncheck/lab/study/rig"
)

func TestARealVerifierServesBothKindsOfKey(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("the provers need a core too")
	}
	program := labtest.Program(t, "regioncheck")
	for _, p256 := range []string{"0", "1"} {
		var out bytes.Buffer
		cmd := Command()
		cmd.SetOut(&out)
		cmd.SetArgs([]string{"--program", program, "--data", t.TempDir(), "--p256", p256, "--bad", "0.3", "--rate", "300", "--threads", "1", "--warm", "0s", "--span", "2s"})
		require.NoError(t, cmd.ExecuteContext(t.Context()), &out)
		figures := rig.Numbers(out.String())[0]
		assert.Positive(t, figures["unproven"], &out)
		assert.GreaterOrEqual(t, figures["probes"], 2.0, "some good answers were measured\n%s", &out)
	}
}

func TestShortAndWrongReportsAreFound(t *testing.T) {
	signer := sig.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	reported := func(rtt time.Duration) *visit {
		v := &visit{holder: new(holder), held: []time.Duration{3 * time.Millisecond, time.Millisecond, 2 * time.Millisecond}}
		report := wire.Report{Verifier: name, Status: wire.Measured, RTT: rtt, Addr: netip.IPv6Loopback()}
		report.Signature = signer.Sign(report.AppendSigned(nil, v.id, v.holder.key.Bytes))
		v.report = report.Append(nil)
		return v
	}
	good, late := reported(2*time.Millisecond+exact), reported(2*time.Millisecond+exact+time.Microsecond)
	found, err := examine([]*visit{good, late, {}, {lost: true}}, signer.Public())
	require.NoError(t, err)
	assert.Contains(t, found.result(usage{span: time.Second}), "exchanges_per_s=2 cpu_us=0.0 cores=0.00 short=0 within_10us_percent=50.00")

	cheater, stranger := reported(time.Second), reported(time.Second)
	cheater.bad = true
	stranger.id[0]++
	for _, v := range []*visit{reported(2*time.Millisecond - time.Microsecond), cheater, stranger} {
		_, err := examine([]*visit{good, v}, signer.Public())
		assert.ErrorIs(t, err, rig.ErrWrong)
	}
}
