package verifier

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/quic-go/webtransport-go"

	"regioncheck/internal/protocol/wire"
)

// browseDatagrams is browse over WebTransport, for BenchmarkBrowsers with $WEBTRANSPORT set.
func browseDatagrams(ctx context.Context, site childState) bool {
	transport := &webtransport.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	defer transport.Close()
	_, session, err := transport.Dial(ctx, "https://"+site.Addr.String()+"/", nil) //nolint:bodyclose // the session does
	if err != nil {
		return false
	}
	defer func() { _ = session.CloseWithError(0, "") }()
	for p := issue(site.Status, subject.Public()); ; p = (&client{signer: subject}).answer(p) {
		time.Sleep(benchDelay)
		_ = session.SendDatagram(p.Append(nil))
		reply, _ := session.ReceiveDatagram(ctx)
		if p, _ = wire.ParsePacket(reply); p.Kind != wire.KindProbe {
			report, _ := wire.ParseReport(p.Report)
			return report.Status == wire.Measured
		}
	}
}
