//go:build ignore

// load keeps a ledger as busy as it can, records every answer, and checks the record. It imports nothing of the product.
// It reads urls and TENANT.key from its folder, writes `counts` each second, and ends once `finish` exists.
// While `rate` exists it holds the checks a second, and while `pad` exists records have 3 KB.
package main

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	rate    = flag.Int("rate", 5000, "checks a second")
	erase   = flag.Int("erase", 0, "ms between erasures")
	reads   = flag.Int("reads", 150, "ms between reads of each kind")
	feeds   = flag.Bool("feeds", true, "follow the feeds")
	urls    []string
	tenants []*tenant
	client  *http.Client
	mu      sync.Mutex
	counts  = map[string]int{}
	byID    = map[string]*verdict{}
	expired = map[string]bool{}
	old     []*batch
	later   []func()
	done    atomic.Bool
	pad     atomic.Bool
	all     sync.WaitGroup
)

type claims struct {
	Challenge, Tenant, Outcome, Chain, Sub, Context string
	Seq                                             uint64
	Saved                                           int64  `json:"saved_ms"`
	Hash                                            string `json:"evidence_hash"`
	RedactedMs                                      int64  `json:"redacted_ms"`
}
type verdict struct {
	claims
	redacted, returned bool
}
type tenant struct {
	name, key string
	bySeq     map[uint64]*verdict
	top       uint64
	erased    map[string]uint64
	fed, log  []uint64
	cursor    string
}
type batch struct {
	t         *tenant
	at        time.Time
	url       string
	ids, subs []string
	tokens    []string
	verifiers [][]string
	sent      int
}
type wire struct {
	Token    string
	Redacted *struct{ Token string }
}
type problem struct{ Code, Detail string }

func one[T any](s []T) T { return s[rand.IntN(len(s))] }
func ms(n int)           { time.Sleep(time.Duration(n) * time.Millisecond) }
func locked(f func())    { mu.Lock(); defer mu.Unlock(); f() }
func count(k string)     { locked(func() { counts[k]++ }) }

// bad needs the lock.
func bad(kind, f string, a ...any) {
	if counts["BAD "+kind]++; counts["BAD "+kind] <= 4 {
		line := time.Now().UTC().Format("15:04:05.000 ") + kind + ": " + fmt.Sprintf(f, a...) + "\n"
		fmt.Print("VIOLATION ", line)
		o, _ := os.OpenFile("violations", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		o.WriteString(line)
		o.Close()
	}
}
func (p problem) String() string {
	return p.Code + "(" + strings.Map(func(r rune) rune {
		if r >= '0' && r <= '9' {
			return -1
		}
		return r
	}, p.Detail[:min(len(p.Detail), 70)]) + ")"
}
func call(what, url, key, path string, body []byte, out any, head ...string) string {
	req, _ := http.NewRequest(map[bool]string{true: "GET", false: "POST"}[body == nil], url+path, bytes.NewReader(body))
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Accept-Encoding", "identity")
	req.Header.Set("Authorization", "Bearer "+key)
	if len(head) > 0 {
		req.Header.Set(head[0], head[1])
	}
	resp, err := client.Do(req)
	if err == nil {
		body, err = io.ReadAll(resp.Body)
		resp.Body.Close()
	}
	if err != nil {
		count(what + " LOST")
		return "LOST"
	}
	if resp.StatusCode/100 != 2 {
		var p problem
		json.Unmarshal(body, &p)
		count(what + " " + p.String())
		if resp.StatusCode != 503 && resp.StatusCode != 429 {
			locked(func() { bad("refused "+what, "%s%s: %s", url, path, body) })
		}
		return "-" + p.Code
	}
	if err := json.Unmarshal(body, out); err != nil {
		locked(func() { bad("json", "%s %v", path, err) })
		return "json"
	}
	count(what)
	return ""
}
func (w wire) open() (c claims) {
	if w.Redacted != nil {
		w.Token = w.Redacted.Token
	}
	b, _ := base64.RawURLEncoding.DecodeString(strings.Split(w.Token, ".")[1])
	json.Unmarshal(b, &c)
	return
}
func (t *tenant) before() (top uint64, erased map[string]uint64) {
	locked(func() { top, erased = t.top, t.erased })
	return
}

// see needs the lock.
func (t *tenant) see(how string, c claims, erased map[string]uint64) *verdict {
	v := byID[c.Challenge]
	if v == nil {
		v = &verdict{claims: c}
		byID[c.Challenge] = v
		if w := t.bySeq[c.Seq]; w != nil {
			bad("number twice", "%s %+v %+v", how, w, c)
		}
		t.bySeq[c.Seq], t.top = v, max(t.top, c.Seq)
		counts["verdicts"]++
	}
	if v.Seq != c.Seq || v.Chain != c.Chain || v.Hash != c.Hash && c.Hash != "" && v.Hash != "" || v.Saved != c.Saved || v.Outcome != c.Outcome || c.Tenant != t.name || c.RedactedMs == 0 && v.RedactedMs == 0 && v.claims != c {
		bad("two verdicts", "%s %+v %+v", how, v, c)
	}
	if expired[c.Challenge] {
		bad("verdict after expiry", "%s %+v", how, c)
	}
	if c.RedactedMs != 0 {
		v.redacted = true
	} else if v.claims = c; erased[c.Sub] >= c.Seq {
		bad("erased and shown", "%s %+v", how, c)
	}
	if c.Outcome == "CONFIRMED" {
		bad("wrong verdict", "%+v", c)
	}
	return v
}
func submit(b *batch, url string) (settled bool) {
	var body bytes.Buffer
	for i, token := range b.tokens {
		var reports []string
		for _, v := range b.verifiers[i] { // Forged reports make each submission differ.
			r := slices.Concat([]byte{1, 6}, make([]byte, 8), binary.BigEndian.AppendUint32(nil, 1+rand.Uint32N(90000)), []byte{4, 127, 0, 0, 1, byte(len(v))}, []byte(v))
			rest := make([]byte, 64+160+1+72)
			for j := range rest {
				rest[j] = byte(rand.Uint32())
			}
			rest[63], rest[64], rest[224] = 0xff, 1, 7
			reports = append(reports, `"`+base64.StdEncoding.EncodeToString(append(r, rest...))+`"`)
		}
		fmt.Fprintf(&body, `%c{"token":"%s","reports":[%s]}`, "[,"[min(i, 1)], token, strings.Join(reports, ","))
	}
	body.WriteString("]")
	top, erased := b.t.before()
	first := false
	locked(func() { b.sent++; first = b.sent == 1 })
	var out []struct {
		OK      *wire
		Problem *problem
	}
	began := time.Now()
	if call("submit", url, b.t.key, "/v1/verdicts/batch", body.Bytes(), &out) != "" {
		return false
	}
	cs := make([]claims, len(out))
	for i, o := range out {
		if o.OK != nil {
			cs[i] = o.OK.open()
		}
	}
	mu.Lock()
	defer mu.Unlock()
	settled = true
	for i, o := range out {
		if o.OK != nil {
			v := b.t.see("submit at "+url, cs[i], erased)
			if v.Challenge != b.ids[i] || v.Sub != b.subs[i] && cs[i].RedactedMs == 0 {
				bad("another's verdict", "%+v", v)
			}
			if first && v.Seq <= top {
				bad("order", "%+v after %d", v, top)
			}
			if v.Sub = b.subs[i]; v.returned {
				counts["repeats"]++
			} else {
				counts["returned"]++
				counts["at "+url]++
				if time.Since(began) > time.Second {
					counts["slow"]++
				}
			}
			v.returned = true
		} else if counts["item "+o.Problem.String()]++; o.Problem.Code == "challenge_expired" {
			if expired[b.ids[i]] = true; byID[b.ids[i]] != nil {
				bad("expired with a verdict", "%s %+v, %v old", url, byID[b.ids[i]], time.Since(b.at))
			}
		} else {
			settled = false
		}
	}
	return
}

var serial atomic.Int64

func pick() *tenant {
	return tenants[int(float64(len(tenants))*rand.Float64()*rand.Float64()*rand.Float64())]
}
func check() {
	b := &batch{t: pick(), at: time.Now(), url: one(urls)}
	var asks, subs []string
	for range 50 {
		n := serial.Add(1)
		s := fmt.Sprint("uq", n, "qz")
		if rand.IntN(10) == 0 {
			s = fmt.Sprint("h", rand.IntN(1+rand.IntN(2000)))
		}
		subs = append(subs, s)
		asks = append(asks, fmt.Sprintf(`{"region":"US","subject":"%s","context":"c%d","subject_key":"ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}`, s, n/7%5000))
	}
	var out []struct {
		OK *struct {
			Token     string
			ID        string `json:"challenge"`
			Verifiers []struct{ ID string }
		}
		Problem *problem
	}
	if call("ask", b.url, b.t.key, "/v1/challenges/batch", []byte("["+strings.Join(asks, ",")+"]"), &out) != "" {
		return
	}
	race := rand.IntN(25) == 0
	for i, o := range out {
		if o.OK == nil {
			count("ask item " + o.Problem.String())
			continue
		}
		var vs []string
		for j, v := range o.OK.Verifiers {
			if pad.Load() || race && j == 0 {
				vs = append(vs, v.ID)
			}
		}
		b.ids, b.subs, b.tokens, b.verifiers = append(b.ids, o.OK.ID), append(b.subs, subs[i]), append(b.tokens, o.OK.Token), append(b.verifiers, vs)
	}
	if len(b.ids) == 0 {
		return
	}
	if rand.IntN(200) == 0 { // It races with its expiry.
		for i := 0; i < 297 && !done.Load(); i++ {
			ms(100)
		}
		ms(rand.IntN(400))
		race = true
	}
	if race {
		locked(func() { b.sent++ })
		all.Go(func() { ms(one([]int{0, 0, 5, 50, 800})); submit(b, one(urls)) })
	}
	url := b.url
	for i := 0; !submit(b, url) && i < 60 && !done.Load(); i++ {
		ms(300 + rand.IntN(900))
		url = one(urls)
	}
	if race || rand.IntN(10) == 0 {
		locked(func() { old = append(old, b) })
	}
}
func anyOld() (b *batch) {
	locked(func() {
		if n := len(old); n > 0 {
			b = old[n-1-rand.IntN(one([]int{n, n, min(n, 20), min(n, 300)}))]
		}
	})
	return
}
func anyVerdict() (t *tenant, v verdict) {
	if b := anyOld(); b != nil {
		locked(func() {
			if w := byID[one(b.ids)]; w != nil {
				t, v = b.t, *w
			}
		})
	}
	return
}
func lookUp() {
	if t, v := anyVerdict(); t != nil {
		_, erased := t.before()
		var w wire
		if call("lookup", one(urls), t.key, "/v1/verdicts/"+v.Challenge, nil, &w) == "" {
			locked(func() { t.see("lookup", w.open(), erased) })
		}
	}
}
func head() {
	t := pick()
	top, _ := t.before()
	var h struct {
		Seq   uint64
		Chain string
	}
	if call("head", one(urls), t.key, "/v1/audit/head", nil, &h) == "" {
		locked(func() {
			if t.top = max(t.top, h.Seq); h.Seq < top {
				bad("stale head", "%s %d < %d", t.name, h.Seq, top)
			}
			later = append(later, func() {
				if v := t.bySeq[h.Seq]; h.Seq > 0 && (v == nil || v.Chain != h.Chain) {
					bad("head not in the log", "%s %+v", t.name, h)
				}
			})
		})
	}
}
func search() {
	t, v := anyVerdict()
	if t == nil {
		return
	}
	after, query, sub, context, from, to := uint64(0), "", "", "", int64(0), int64(1<<62)
	kind := one([]string{"page", "tail", "subject", "hot", "context", "time"})
	top, erased := t.before()
	stamp := func(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }
	switch kind {
	case "page":
		after = v.Seq - 1
	case "tail":
		after = top - min(top, 20)
	case "subject":
		sub = v.Sub
	case "hot":
		sub = fmt.Sprint("h", rand.IntN(300))
	case "context":
		context = v.Context
	case "time":
		from, to = v.Saved, v.Saved+int64(1+rand.IntN(40))
		query = "&from=" + stamp(from) + "&to=" + stamp(to)
	}
	if sub != "" {
		query = "&subject=" + sub
	} else if context != "" {
		query = "&context=" + context
	}
	for i := 0; i < 4; i++ {
		var p struct {
			Verdicts []wire
			Next     uint64
			More     bool
		}
		path := fmt.Sprint("/v1/audit?limit=60&after=", after, query)
		if call(kind, one(urls), t.key, path, nil, &p) != "" {
			return
		}
		var got []uint64
		start := after
		locked(func() {
			for _, w := range p.Verdicts {
				got = append(got, t.see(path, w.open(), erased).Seq)
			}
			later = append(later, func() {
				end, j := p.Next, 0
				if !p.More {
					end = max(end, top)
				}
				for n := sort.Search(len(t.log), func(i int) bool { return t.log[i] > start }); n < len(t.log) && t.log[n] <= end; n++ {
					w := t.bySeq[t.log[n]]
					match := (sub == "" || w.Sub == sub) && (context == "" || w.Context == context) && w.Saved >= from && w.Saved < to
					if j < len(got) && got[j] == w.Seq {
						if j++; !match {
							bad("no match", "%s %s %+v", t.name, path, w)
						}
					} else if match && !(w.redacted && sub+context != "") {
						bad("left out", "%s %s lacks %+v; next %d more %v top %d", t.name, path, w, p.Next, p.More, top)
						return
					}
				}
				if j < len(got) {
					bad("not in the log", "%s %s %v", t.name, path, got)
				}
			})
			p.Verdicts = nil
		})
		if after = p.Next; !p.More || query == "" {
			return
		}
	}
}
func (t *tenant) feed(cursor *string, into *[]uint64, wait int) (more, ok bool) {
	top, erased := t.before()
	var p struct {
		Verdicts []struct {
			Claims   claims
			Redacted *wire
		}
		Cursor string
		More   bool
	}
	path := fmt.Sprint("/v1/feed?limit=5000&wait_ms=", wait)
	if *cursor != "" {
		path += "&cursor=" + *cursor
	}
	if call("feed", one(urls), t.key, path, nil, &p) != "" {
		return true, false
	}
	mu.Lock()
	defer mu.Unlock()
	last := uint64(0)
	if len(*into) > 0 {
		last = (*into)[len(*into)-1]
	}
	for _, l := range p.Verdicts {
		if l.Redacted != nil {
			l.Claims = l.Redacted.open()
		}
		v := t.see("feed", l.Claims, erased)
		if v.Seq <= last {
			bad("feed repeats", "%+v", v)
			continue
		}
		last, *into = v.Seq, append(*into, v.Seq)
	}
	if *cursor = p.Cursor; !p.More && last < top {
		bad("feed ends early", "%s %d < %d", t.name, last, top)
	}
	return p.More, true
}
func eraseOne() {
	t, v := anyVerdict()
	if t == nil || v.Sub == "" {
		return
	}
	sub, id := one([]string{v.Sub, fmt.Sprint("h", rand.IntN(300))}), fmt.Sprint("erase-", rand.Uint64())
	top, _ := t.before()
	var e struct {
		ID       string
		UpTo     uint64 `json:"up_to"`
		Verdicts int
		AtLeast  bool `json:"at_least"`
	}
	for i := 0; call("erase", one(urls), t.key, "/v1/audit/erasures", []byte(`{"subject":"`+sub+`"}`), &e, "Idempotency-Key", id) != ""; i++ {
		if ms(700); i > 150 {
			locked(func() { bad("no erasure", "%s", sub) })
			return
		}
	}
	locked(func() {
		next := map[string]uint64{sub: e.UpTo}
		for s, n := range t.erased {
			next[s] = max(next[s], n)
		}
		earlier := t.erased[sub]
		t.erased = next
		o, _ := os.OpenFile("erasures", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		fmt.Fprintln(o, t.name, e.ID, sub, e.UpTo)
		o.Close()
		later = append(later, func() {
			n := 0
			for _, seq := range t.log {
				if t.bySeq[seq].Sub == sub && seq > earlier && seq <= e.UpTo {
					n++
				} else if t.bySeq[seq].Sub == sub && seq > e.UpTo && seq <= top {
					bad("up_to", "%+v %d", e, seq)
				}
			}
			if n != e.Verdicts && !(e.AtLeast && n > e.Verdicts) {
				bad("count", "%s %s %+v, and the log has %d", t.name, sub, e, n)
			}
		})
	})
}
func every(n int, f func()) {
	if n > 0 {
		all.Go(func() {
			for ms(n); !done.Load(); ms(1 + rand.IntN(2*n)) {
				f()
			}
		})
	}
}
func exists(f string) bool { _, err := os.Stat(f); return err == nil }
func write() {
	var b []byte
	locked(func() { b, _ = json.Marshal(counts) })
	os.WriteFile("counts.new", b, 0o600)
	os.Rename("counts.new", "counts")
}
func main() {
	flag.Parse()
	debug.SetGCPercent(300)
	read := func(f string) string { b, _ := os.ReadFile(f); return strings.TrimSpace(string(b)) }
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(read("cluster/ca.pem")))
	client = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool, ClientSessionCache: tls.NewLRUClientSessionCache(9)}, MaxIdleConnsPerHost: 2000}}
	urls = strings.Fields(read("urls"))
	for _, n := range flag.Args() {
		tenants = append(tenants, &tenant{name: n, key: read(n + ".key"), bySeq: map[uint64]*verdict{}})
	}
	var perSecond atomic.Int64
	perSecond.Store(int64(*rate))
	slots := make(chan bool, 600)
	all.Go(func() {
		for next := time.Now(); !done.Load(); time.Sleep(time.Until(next)) {
			if time.Since(next) > 200*time.Millisecond {
				next = time.Now()
			}
			if n := perSecond.Load(); n == 0 {
				next = next.Add(50 * time.Millisecond)
				continue
			} else {
				next = next.Add(50 * time.Second / time.Duration(n))
			}
			select {
			case slots <- true:
				all.Go(func() { check(); <-slots })
			default:
			}
		}
	})
	every(*reads, search)
	every(*reads, search)
	every(*reads, lookUp)
	every(*reads, head)
	every(*reads*4, func() {
		if b := anyOld(); b != nil {
			submit(b, one(urls))
		}
	})
	every(*erase, eraseOne)
	for i, t := range tenants {
		if *feeds && i%3 == 1 {
			every(400, func() { t.feed(&t.cursor, &t.fed, 1000) })
		}
	}
	for ; !exists("finish"); ms(200) {
		write()
		if n, err := strconv.Atoi(read("rate")); err == nil {
			perSecond.Store(int64(n))
		}
		pad.Store(exists("pad"))
	}
	done.Store(true)
	all.Wait()
	write()
	if read("finish") == "now" {
		return
	}
	ms(3000)
	for _, t := range tenants {
		all.Go(func() {
			cursor := ""
			for fails := 0; ; {
				more, ok := t.feed(&cursor, &t.log, 0)
				if !more {
					return
				} else if ok {
					fails = 0
				} else if ms(500); true {
					if fails++; fails > 60 {
						locked(func() { bad("unreadable", "%s after %d", t.name, len(t.log)) })
						return
					}
				}
			}
		})
	}
	all.Wait()
	for _, t := range tenants {
		if len(t.log) != len(t.bySeq) {
			bad("lost", "%s has %d of %d", t.name, len(t.log), len(t.bySeq))
		}
		if len(t.fed) > len(t.log) || !slices.Equal(t.fed, t.log[:len(t.fed)]) {
			bad("feed skips", "%s", t.name)
		}
		prev := &verdict{claims: claims{Chain: strings.Repeat("0", 64)}}
		for _, seq := range t.log {
			v := t.bySeq[seq]
			if seq != prev.Seq+1 && seq < 1e15 {
				bad("gap", "%+v", v)
			}
			p, _ := hex.DecodeString(prev.Chain)
			h, _ := hex.DecodeString(v.Hash)
			be := binary.BigEndian
			sum := sha256.Sum256(append(be.AppendUint64(be.AppendUint64(append([]byte("regioncheck chain v1\x00"), p...), seq), uint64(v.Saved)), h...))
			if v.Hash != "" && hex.EncodeToString(sum[:]) != v.Chain {
				bad("chain", "%+v", v)
			}
			if v.Saved < prev.Saved {
				bad("time goes back", "%+v %+v", prev, v)
			}
			if v.redacted && v.Sub != "" && t.erased[v.Sub] < seq {
				bad("redacted", "%+v", v)
			}
			prev = v
		}
	}
	for _, f := range later {
		f()
	}
	for _, t := range tenants {
		for range 20 {
			var u struct {
				Days     []struct{ Outcomes map[string]int }
				Complete bool
			}
			if call("usage", one(urls), t.key, "/v1/usage", nil, &u) == "" && u.Complete {
				n := 0
				for _, d := range u.Days {
					for _, c := range d.Outcomes {
						n += c
					}
				}
				if n != len(t.log) {
					bad("usage", "%s: %d of %d", t.name, n, len(t.log))
				}
				break
			}
			ms(300)
		}
	}
	write()
}
