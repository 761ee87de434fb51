package websocket

import (
	"crypto/tls"
	"slices"
)

// Extensions of a client's hello.
const (
	// sessionTicket says that the client can resume TLS 1.2 (RFC 5077).
	sessionTicket = 35
	// recordSizeLimit is sent by Firefox alone among browsers (RFC 8449).
	recordSizeLimit = 28
)

// ServerTLS returns the settings for browsers' connections, given those that hold the certificate.
//
// The key exchange is most of a handshake's cost. TLS 1.3 makes one even to resume, and TLS 1.2 does not. So a client
// that can resume TLS 1.2 gets that, and any other gets TLS 1.3 without tickets. So does Firefox, whose first
// handshake would take a round trip longer (journal/returning.md). No proof rests on TLS, and nothing sent here
// is of use for longer than a challenge lives, so a post-quantum key exchange would add only cost.
func ServerTLS(certified *tls.Config) *tls.Config {
	config := certified.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{"http/1.1"}, true
	config.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256}

	resumable := config.Clone()
	resumable.MinVersion, resumable.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	resumable.CurvePreferences = []tls.CurveID{tls.CurveP256} // which Go computes faster
	// With these, Chromium sends its request before the handshake's end, and so waits no longer than with TLS 1.3.
	resumable.CipherSuites = []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256}

	// Clients of TLS 1.3 are given no ticket, but the keys of this configuration still seal those of the other.
	plain := config.Clone()
	plain.SessionTicketsDisabled = true
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered := func(suite uint16) bool { return slices.Contains(hello.CipherSuites, suite) }
		if slices.Contains(hello.Extensions, sessionTicket) && !slices.Contains(hello.Extensions, recordSizeLimit) &&
			slices.Contains(hello.SupportedVersions, tls.VersionTLS12) && slices.Contains(hello.SupportedCurves, tls.CurveP256) &&
			offered(resumable.CipherSuites[0]) && offered(resumable.CipherSuites[1]) {
			return resumable, nil
		}
		return plain, nil
	}
	return config
}
