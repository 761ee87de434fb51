# The Node client took a forward proxy's refusal for the service's answer

**Found by** the testers of the connectors and of earlier leads (models), at 0.8.0.

**How it showed.** A proxy in `HTTPS_PROXY` refused CONNECT, with a body of its choice. With `{"urls": [...]}` the client learned a stranger's site as a coordinator, sent it the API key,
and took signing keys from it, so the gate passed a forged CONFIRMED. With the problem `bad_previous`, a session asked again without `previous`, which cleared `impossible_travel`.

**Cause.** `https-proxy-agent` hands a request a socket that replays the proxy's refusal. Plain requests, pings, lists and the stream's upgrade all read it as a coordinator's.

**Fix.** One guard where connections are made, and none in the four readers: `TunnelAgent` gives a request only a TLS socket, and otherwise fails it. A list also needs the status 200.

**The same mistake elsewhere.**

| Client | Found |
|---|---|
| Node | `NODE_TLS_REJECT_UNAUTHORIZED=0`, which people set for some other service, turned the check of certificates off. The client now asks for it itself |
| Python's gate | It fetched keys from an `http://` URL if given one. It now refuses that |
| Go, and so the command line and the agent | Nothing. `net/http` makes an error of a refused CONNECT, and only `https://` URLs are taken |
| Java | Nothing. `Dialer.tunnel` throws, and every `Connection` is made of a finished handshake |

**Cost.** A Node program that relied on that variable must give `ca`.

**Tests.** "a proxy's 403 is never taken for a coordinator's answer" and "the environment cannot turn off the check of a coordinator's certificate" in Node, and `test_keys_come_only_over_verified_tls` in Python.
`TestAProxysAnswerIsNeverTakenForACoordinators` and `takesNoAnswerOfAProxyForACoordinators` hold Go and Java to what they did already.
