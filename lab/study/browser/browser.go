package browser

import (
	"context"
	_ "embed" // for the page
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
)

//go:embed page.html
var page []byte

// A kind says how to start a browser with no window, and where under its home it keeps the authorities that it trusts.
type kind struct {
	command []string
	trusted string
}

var kinds = map[string]kind{
	"chromium": {[]string{
		"chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--no-proxy-server",
		"--user-data-dir=profile", "--remote-debugging-port=0", // or it ends once the page has loaded
	}, ".pki/nssdb"},
	"firefox": {[]string{"firefox-esr", "--headless", "--no-remote", "--profile", "profile"}, "profile"},
}

// news is what the page says: first its key, and then how each measurement went.
type news struct {
	Key      string      `json:"key"`
	Reports  []api.Bytes `json:"reports"`
	Prepared []string    `json:"prepared"`
	Ms       float64     `json:"ms"`
	Error    string      `json:"error"`
}

type order struct {
	// With neither of these, the page says to which verifiers it is connected.
	Challenge   *api.Challenge   `json:"challenge"`
	Preparation *api.Preparation `json:"preparation"`
	// Fresh asks for a new worker, whose code is as cold as a new page's.
	Fresh bool `json:"fresh"`
}

// browser is a real one, with a page that runs the SDK's prover. No driver is attached, since one would see every frame.
type browser struct {
	key     string
	process *exec.Cmd
	ended   chan struct{}
	server  *http.Server
	orders  chan order
	news    chan news
}

// launch starts a browser on those cores, with a home folder in which it trusts the authority.
func launch(ctx context.Context, k kind, cores []int, home, caFile, sdk string) (*browser, error) {
	if _, err := os.Stat(filepath.Join(sdk, "worker.js")); err != nil {
		return nil, fmt.Errorf("build the browser prover with `make sdk`: %w", err)
	}
	trusted := filepath.Join(home, k.trusted)
	if err := os.MkdirAll(trusted, 0o700); err != nil {
		return nil, err
	}
	for _, args := range [][]string{{"-N", "--empty-password"}, {"-A", "-n", "lab", "-t", "C,,", "-i", caFile}} {
		if out, err := exec.CommandContext(ctx, "certutil", append(args, "-d", "sql:"+trusted)...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("certutil, of libnss3-tools: %w %s", err, out)
		}
	}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	b := &browser{ended: make(chan struct{}), orders: make(chan order), news: make(chan news, 1)}
	mux := http.NewServeMux()
	mux.Handle("GET /sdk/", http.StripPrefix("/sdk/", http.FileServer(http.Dir(sdk))))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) })
	mux.HandleFunc("POST /next", b.next)
	b.server = &http.Server{Handler: mux}
	go func() { _ = b.server.Serve(listener) }() // ends with close

	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	b.process = exec.Command("taskset", append(append([]string{"-c", list}, k.command...), "http://"+listener.Addr().String()+"/")...)
	b.process.Dir, b.process.Env = home, append(os.Environ(), "HOME="+home)
	b.process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		// The browser dies with the thread that started it, so that thread must last.
		runtime.LockOSThread()
		started <- b.process.Start()
		_ = b.process.Wait()
		close(b.ended)
	}()
	if err := <-started; err != nil {
		return nil, errors.Join(err, b.server.Close())
	}
	first, err := b.await(ctx)
	if b.key = first.Key; err != nil {
		b.close()
		return nil, fmt.Errorf("start %s: %w", k.command[0], err)
	}
	return b, nil
}

func (b *browser) next(w http.ResponseWriter, r *http.Request) {
	var n news
	if err := json.UnmarshalRead(r.Body, &n); err != nil {
		n.Error = err.Error()
	}
	b.news <- n
	select {
	case o := <-b.orders:
		_ = json.MarshalWrite(w, o) // await notices a page that has gone
	case <-r.Context().Done():
	}
}

func (b *browser) await(ctx context.Context) (news, error) {
	select {
	case n := <-b.news:
		if n.Error != "" {
			return n, errors.New(n.Error)
		}
		return n, nil
	case <-time.After(time.Minute):
		return news{}, errors.New("the page said nothing for a minute")
	case <-ctx.Done():
		return news{}, ctx.Err()
	}
}

func (b *browser) do(ctx context.Context, o order) (news, error) {
	select {
	case b.orders <- o:
	case <-time.After(time.Minute):
		return news{}, errors.New("the page has gone")
	}
	return b.await(ctx)
}

// cpu adds up the time of the browser's processes, which /proc gives in hundredths of a second.
func (b *browser) cpu() (total time.Duration) {
	const group, user, system = 2, 11, 12 // fields after the name
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		stat, _ := os.ReadFile(file)
		fields := strings.Fields(string(stat[strings.LastIndex(string(stat), ")")+1:]))
		if len(fields) > system && fields[group] == strconv.Itoa(b.process.Process.Pid) {
			for _, field := range fields[user : system+1] {
				ticks, _ := strconv.Atoi(field)
				total += time.Duration(ticks) * 10 * time.Millisecond
			}
		}
	}
	return total
}

func (b *browser) close() {
	_ = syscall.Kill(-b.process.Process.Pid, syscall.SIGKILL)
	<-b.ended
	_ = b.server.Close()
}
